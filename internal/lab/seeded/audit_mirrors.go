package seeded

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// The checks of rules 12 and 15 against the truth. Most breaches of these lose a write only if a
// majority dies within the next moment, which chance seldom brings about.

// mirrored is the last save that a mirror synced, whatever became of it since.
type mirrored struct {
	last *entry
	// born and count name the process, and the save among its own.
	born  time.Duration
	count uint64
}

// synced checks a save as a keeper takes it. before is the log that it replaces.
func (w *world) synced(c *connection, count uint64, before, after *entry) {
	t, p := &w.truth, c.p
	was, tip := t.mirrored[c.l.ID], t.tips[c.l.Of.Generation()]
	alone := func(e *entry) bool { return slices.Equal(e.members.Voters(), []fleet.MemberID{c.l.Of.Member}) }
	switch {
	case p.born < was.born || p.born == was.born && count < was.count:
		w.breach("a mirror never goes back", "%s takes an old save from %v", c.l.ID, p)
	case before != nil && tip != nil && alone(tip) && alone(after) && before.holds(tip) && !after.holds(tip):
		w.breach("a lone voter's mirror keeps its commits", "%s drops %v", c.l.ID, tip.Position)
	}
	t.mirrored[c.l.ID] = mirrored{after, p.born, count}
}

// aligned checks the first save that a mirror takes from a start. It may hold promises that the volume has undone.
func (w *world) aligned(c *connection, was mirror.State, s mirror.Save) {
	if !c.l.starting || c.l.synced > 0 {
		return
	}
	forgetsVote := s.Hard.Term == was.Hard.Term && was.Hard.Vote != 0 && s.Hard.Vote != was.Hard.Vote
	if s.Hard.Term < was.Hard.Term || forgetsVote || s.Last().Compare(was.Log.Last) < 0 {
		w.breach("a start takes nothing from its mirror", "%v takes %s from %+v at %v to %+v at %v", c.p, c.l.ID, was.Hard, was.Log.Last, s.Hard, s.Last())
	}
}

// started checks a process that is about to take part in Raft, which acknowledges what it has with no save.
func (w *world) started(p *process) {
	if f := p.files; f.last != p.synced || f.term != p.hard.term || f.vote != p.hard.vote {
		w.breach("a member starts with no more than its volume has", "%v has %v, and its volume %v", p, p.synced.Position, f.last.Position)
	}
}

// acknowledged checks a message as it leaves a member.
func (w *world) acknowledged(p *process, m *pb.Message) {
	if m.GetType() != pb.MsgAppResp || m.GetReject() || p.detached {
		return
	}
	for _, on := range w.ledger.record.Mirrors {
		held := w.truth.mirrored[on.ID]
		// Raft also acknowledges entries that a later term has replaced in the same save.
		kept := held.last != nil && (uint64(held.last.Index) >= m.GetIndex() || uint64(held.last.Term) > m.GetTerm())
		if on.State == fleet.InForce && on.Of == p.id && held.born <= p.born && !kept && !w.afterForgetting("a mirror that lacks a promise") {
			w.breach("a mirror holds all that its member has promised", "%v acknowledges %d without %s", p, m.GetIndex(), on.ID)
		}
	}
}

// spared checks the word that a member's mirror may drop its entries up to an index. Any other member's
// volume may be the base that it must top up (rule 15).
func (w *world) spared(of fleet.Identity, upTo fleet.Index) {
	c := w.ledger.record
	for _, m := range c.Members {
		d := w.volume(m.Volume)
		if m.Volume == of.Volume || d == nil || !d.own() || d.undone != nil || d.settled().Identity != c.Identity(m) {
			continue
		}
		if _, last, _ := d.span(); last.Index < upTo {
			w.breach("a mirror keeps what another member lacks", "that of %s may drop entry %d, and %s ends at %v", of.Volume, upTo, d.id, last.Position)
		}
	}
}

// mirrorsRecorded checks a change to the ledger's list.
func (w *world) mirrorsRecorded(before, after fleet.Cluster) {
	for _, m := range after.Mirrors {
		if before.Will.At(fleet.WillContested) && m.Of == before.Will.Heir {
			continue // a standby has been in force since the heir opened, if it did
		}
		closed := before.Phase == fleet.Closing || m.Of.Generation() < before.Generation
		// After a rebuild, one that has more than its volume takes that volume's place.
		if was, of := before.Mirror(m.ID), after.Member(m.Of.Volume); before.SkipTo != 0 && was != nil && was.State == fleet.Attaching && m.State == fleet.InForce && of != nil && of.Short && w.outruns(m) {
			continue
		}
		if was := before.Mirror(m.ID); was != nil && was.State != m.State && m.State != fleet.Discarded && (closed || was.State == fleet.Released && m.State != fleet.Idle) {
			w.breach("a mirror that is closed or released stays as it is", "%s goes from %s to %s", m.ID, was.State, m.State)
		}
	}
}

// onSecondDisk reports whether a mirror in force, on another machine than its member, has synced the entry.
func (w *world) onSecondDisk(g fleet.Generation, e *entry) bool {
	w.count("opened on a mirror")
	return slices.ContainsFunc(w.ledger.record.InForce(g), func(m fleet.Mirror) bool {
		held := w.truth.mirrored[m.ID].last
		return held != nil && held.holds(e) && m.Keeper != w.volume(m.Of.Volume).where().Machine
	})
}

// mirrorsCounted checks the mirrors that a verdict rests on, and returns their members.
func (w *world) mirrorsCounted(p *pass, c fleet.Case, verdict evidence.Verdict) (members []fleet.MemberID) {
	for _, m := range c.Mirrors {
		if m.Of.Generation() != c.Opened || verdict.Mirrors[m.ID] != nil {
			continue
		}
		held := p.mirrors[m.ID]
		if on := p.Cluster.Mirror(m.ID); on == nil || on.State != fleet.InForce || !held.sealed || held.damaged || held.ref.Of != m.Of {
			w.breach("only sealed, intact mirrors in force count", "%s does, which is %+v", m.ID, on)
			return nil
		}
		commit, tip := held.holding(m.Testimony.Disk.Commit), w.truth.tips[c.Opened]
		if commit != nil && !tip.holds(commit) && !commit.holds(tip) && !w.inWindow("a mirror's false commit") && !w.afterForgetting("a mirror's false commit") {
			w.breach("a mirror shows only true commits", "%s shows %v", m.ID, commit.Position)
		}
		if w.truth.override == nil {
			floor := p.knownFloors()[m.Of.FloorKey()]
			floor.Starts = 0
			w.trusted(new(held.asVolume()), floor)
		}
		w.count("mirror testified")
		members = append(members, m.Of.Member)
	}
	return members
}

// soundMirrors returns the members whose mirrors can testify, and the freshest of those logs and a volume's.
// That is nil unless the volume can be topped up from one mirror.
func (w *world) soundMirrors(base *entry) (members []fleet.MemberID, freshest *entry) {
	c := w.ledger.record
	freshest, reaches := base, true
	// One that an old ledger does not know to be released is no evidence either.
	for _, on := range filter(c.InForce(c.Opened), func(on fleet.Mirror) bool { return !w.truth.released[on.ID] }) {
		m := w.machine(on.Keeper)
		if k := m.keeps(on.ID); base != nil && base.Index > 0 && !m.off && k != nil && k.last != nil && !k.damaged && k.undone == nil {
			if k.last.Term.Generation() < c.Opened {
				continue // a volume that had silently gone back was aligned over it, and that shows
			}
			if members = append(members, on.Of.Member); k.last.Compare(freshest.Position) > 0 {
				freshest, reaches = k.last, k.state.Log.Has(base.Position)
			}
		}
	}
	if !reaches {
		return nil, nil
	}
	return members, freshest
}

func (w *world) wasMirrored(e *entry) bool {
	for _, held := range w.truth.mirrored {
		if held.last.holds(e) {
			return true
		}
	}
	return false
}

// outruns reports whether a mirror has truly synced more than its member's volume holds.
func (w *world) outruns(m fleet.Mirror) bool {
	held, d := w.truth.mirrored[m.ID].last, w.volume(m.Of.Volume)
	return held != nil && (d == nil || d.last == nil || held.Compare(d.last.Position) > 0)
}
