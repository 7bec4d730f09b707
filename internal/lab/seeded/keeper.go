package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/node/agent"
)

// The agent as a keeper, and its notes of its own members' mirrors.

const reviewEvery = 10 * time.Second

// mirrorFiles is all that a machine's disk has of a mirror. Assigning it copies them.
type mirrorFiles struct {
	ref   mirror.Ref
	state mirror.State
	// last ends the log, and ends has the last entry before each gap.
	last            *entry
	ends            []*entry
	sealed, damaged bool
	// standby is set if it was made with a header, before any save.
	standby bool
	undone  *undone
}

// kept is one life of a mirror. The ledger's answer dies with it.
type kept struct {
	mirrorFiles
	past  []mirrorFiles
	live  mirror.Standing
	ended bool
	conn  *connection
	heard time.Duration
	// readableAt is when its files can be opened again, if they could not.
	readableAt time.Duration
}

// reopenKeeper forgets all that is not on the disk.
func (m *machine) reopenKeeper() {
	old := m.kept
	m.kept = nil
	for _, k := range old {
		if k.last != nil || k.standby {
			m.kept = append(m.kept, &kept{mirrorFiles: k.mirrorFiles, past: k.past, ended: k.sealed})
		}
	}
}

func (m *machine) keeps(id fleet.MirrorID) *kept {
	if i := slices.IndexFunc(m.kept, func(k *kept) bool { return k.ref.ID == id }); i >= 0 {
		return m.kept[i]
	}
	return nil
}

// judge asks any operator in reach for a mirror's standing.
func (m *machine) judge(ref mirror.Ref, then func(mirror.Standing)) {
	w, life, answered := m.w, m.agent, false
	o := pick(w, filter(w.operators, func(o *operator) bool { return o.awake() && o.hasLedger() && w.net.joins(m.host, o.host) }))
	if o == nil {
		then(mirror.Standing{})
		return
	}
	w.send(m.host, o.actor, func() {
		var standing mirror.Standing
		if o.hasLedger() {
			standing = mirror.Judge(w.ledger.record, o.floors, m.ID, ref).ArchivedThrough(o.Archiving(&w.ledger.record).Spares())
			w.spared(ref.Of, standing.Spare)
			w.listFound(m, ref)
		}
		w.send(o.host, life, func() {
			if !answered {
				answered = true
				then(standing)
			}
		})
	})
}

// take makes a connection the mirror's only one, if the ledger allows that.
func (m *machine) take(c *connection) {
	if m.readOnly {
		c.answer(nil)
		return
	}
	ref := c.l.Ref
	k := m.keeps(ref.ID)
	if k == nil {
		k = &kept{mirrorFiles: mirrorFiles{ref: ref}}
		m.kept = append(m.kept, k)
	}
	admit := func(standing mirror.Standing) {
		if sealed := k.ended; sealed || !standing.Live {
			c.answer(func() {
				c.l.sealed = c.l.sealed || sealed
				c.hangUp()
			})
			return
		}
		if !standing.Admits((k.last != nil || k.standby) && !k.damaged && k.ref == ref) {
			c.answer(c.lose)
			return
		}
		if k.damaged || k.ref != ref {
			k.mirrorFiles = mirrorFiles{ref: ref}
		}
		k.live = standing
		k.hear(c)
		hello := mirror.Hello{Hard: k.state.Hard, Log: k.state.Log, From: standing.From}
		held := k.last
		c.answer(func() { c.align(hello, held) })
	}
	if k.live.Live && k.ref == ref {
		admit(k.live)
	} else {
		m.judge(ref, admit)
	}
}

func (k *kept) hear(c *connection) {
	if k.conn != nil {
		k.conn.answer(nil)
	}
	k.conn = c
}

func (m *machine) save(c *connection, s save, count uint64, reply func(base fleet.Index, full bool)) {
	w := m.w
	w.after(m.agent, w.between(ms/2, 3*ms)+m.syncTime, func() {
		k := m.keeps(c.l.ID)
		if m.readOnly || k == nil || k.conn != c || k.state.Takes(s.Save) != nil {
			c.answer(nil)
			return
		}
		before := k.last
		w.aligned(c, k.state, s.Save)
		if k.last != nil && k.state.Log.Has(s.After) {
			k.last = w.history.graft(k.last.at(s.After.Index), s.last)
		} else {
			if k.last != nil {
				k.ends = append(slices.Clip(k.ends), k.last)
			}
			k.last = s.last
		}
		if k.state = k.state.Apply(s.Save); s.Config != nil {
			k.undone = nil
		}
		k.past, k.heard = append(k.past, k.mirrorFiles), w.now
		w.synced(c, count, before, k.last)
		base, full := k.state.Log.Base.Index, k.last.Index-k.state.Log.Base.Index >= w.mix.mirrorLength
		if full {
			w.count("mirror full")
		}
		c.answer(func() { reply(base, full) })
	})
}

func (m *machine) testifyMirror(id fleet.MirrorID, seal bool) fleet.MirrorTestimony {
	t := fleet.MirrorTestimony{ID: id, Machine: m.ID, Fault: fleet.Refuse(fleet.Empty, "there is no such mirror")}
	k := m.keeps(id)
	if k != nil && seal {
		k.end()
	}
	if k != nil && k.last == nil && k.standby && !k.damaged {
		k.sealed = k.ended
		t.Unused, t.Sealed = true, k.sealed
	}
	if k == nil || k.last == nil {
		return t
	}
	if m.w.now < k.readableAt {
		t.Fault = fleet.Refuse(fleet.Unchecked, "its files can't be opened")
		return t
	}
	k.sealed = k.ended
	if !k.ended && k.heard != 0 {
		t.Quiet = m.w.now - k.heard
	}
	if t.Of, t.Sealed, t.Fault = k.ref.Of, k.sealed, fleet.Refuse(fleet.Damaged, "its log is corrupt"); !k.damaged {
		t.Disk, t.Earlier, t.Certificate, t.Fault = k.state.Disk(k.ref.Of), k.state.Earlier, k.state.Certificate, nil
		t.Served = slices.ContainsFunc(k.last.since(k.state.Log.Base.Index), func(e *entry) bool {
			return e.payload != nil && e.payload.write && e.Term.Generation() == k.ref.Of.Generation()
		})
	}
	return t
}

func (k *kept) end() {
	k.ended = true
	k.hear(nil)
}

func (m *machine) deleteMirror(k *kept) {
	if k != nil {
		m.w.mirrorDestroyed(k)
		k.end()
		m.kept = filter(m.kept, func(other *kept) bool { return other != k })
	}
}

// review drops what is no longer needed. One that has testified is not trimmed.
func (m *machine) review() {
	for _, k := range m.kept {
		m.judge(k.ref, func(standing mirror.Standing) {
			if standing.Unwanted || standing.Unnamed && k.standby && k.last == nil {
				m.w.count("mirror deleted")
				m.deleteMirror(k)
			} else if standing.Live && !k.ended && !k.damaged {
				k.live, k.state = standing, k.state.Trim(k.state.Spares(standing.Drops(m.short())))
			}
		})
	}
}

// holding returns the history that the mirror has up to a position, or nil.
func (f *mirrorFiles) holding(last fleet.Position) *entry {
	for _, end := range slices.Backward(append(slices.Clip(f.ends), f.last)) {
		if end != nil && end.at(last.Index).Position == last {
			return end.at(last.Index)
		}
	}
	return nil
}

// asVolume is the mirror as the checker sees a volume.
func (f *mirrorFiles) asVolume() contents {
	c := contents{data: data{last: f.last, hardState: hardState{f.state.Hard.Term, uint64(f.state.Hard.Vote), f.state.Hard.Commit}}, undone: f.undone}
	c.manifest.Identity = f.ref.Of
	return c
}

// noteMirrors notes attaches and releases on the agent's own disk, and then tells the member.
func (m *machine) noteMirrors(d *disk, id fleet.Identity, notes fleet.MirrorNotes, reply func(*message.MemberState, *fleet.Refusal)) {
	m.notes[id] = m.notes[id].Merge(notes)
	m.w.reached("noted", d, nil)
	if s, all := m.slot(d), m.notes[id]; s.process != nil && s.identity == id {
		p := s.process
		m.w.after(p.actor, m.w.latency(), func() { p.tell(id, all, reply) })
	} else {
		reply(nil, nil)
	}
}

// retell gives a member the notes that it has missed.
func (m *machine) retell(s *slot) {
	if p := s.process; p.awake() && !p.frozen() && agent.Missed(m.notes[s.identity], p.mirrors()) && m.seals[s.disk.id] < s.identity.Generation() {
		p.tell(s.identity, m.notes[s.identity], func(*message.MemberState, *fleet.Refusal) {})
	}
}
