package seeded

import (
	"reflect"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/warden"
)

// Package warden decides (rule 11). This is only what agents and operators do with timers and calls.

const handEvery = 500 * ms

// leaseholder is an agent's side.
type leaseholder struct {
	lease *warden.Holder
	// known is on its disk.
	known               fleet.WardenSet
	renewAt, renewRetry time.Duration
	canvassAt           time.Duration
}

type pushed struct {
	to    *process
	id    fleet.Identity
	until fleet.Uptime
}

// listing is the ledger's side.
type listing struct {
	settings fleet.Settings
	// revision counts the lists. current is that of fence and settings, or nil.
	revision int64
	current  *warden.List
	fence    warden.Fence
	// earlier has how it stood at each version of the record.
	earlier []listing
}

func (l *ledger) list() *warden.List {
	fence := warden.FenceOf(l.record)
	if l.current == nil || fence != l.fence {
		l.revision++
		l.current, l.fence = warden.NewList(l.revision, l.settings, map[fleet.ClusterUID]warden.Fence{l.record.UID: fence}), fence
	}
	return l.current
}

func (l *ledger) set(settings fleet.Settings) { l.settings, l.current = settings, nil }

// remember keeps the version of the record that has just been written.
func (l *ledger) remember() {
	l.past, l.earlier = append(l.past, l.copy()), append(l.earlier, listing{settings: l.settings, revision: l.revision})
}

// goBack returns to the wardens and numbers of the last version that is remembered.
func (l *ledger) goBack() {
	l.earlier = l.earlier[:len(l.past)]
	l.revision = l.earlier[len(l.past)-1].revision
	l.set(l.earlier[len(l.past)-1].settings)
}

// loseWardens is a rebuild's part.
func (l *ledger) loseWardens() {
	l.revision += versionLeap
	l.set(fleet.Settings{Wardens: fleet.WardenSets{Lost: true}, Unsealed: l.settings.Unsealed})
}

func (m *machine) dropLease() {
	m.leaseholder = leaseholder{lease: warden.NewHolder(m.ID, m.known), known: m.known}
}

func (m *machine) tendLease() {
	w := m.w
	if w.now >= m.renewAt {
		m.renewAll()
	}
	if m.uptime() >= m.lease.Due() && w.now >= m.canvassAt {
		m.canvassAt = w.now + w.mix.lease/12
		m.canvass()
	}
	m.known = m.lease.List().Set
	m.spreadLease()
}

// renewAll asks one operator, and after a failure all of them, ever more slowly.
func (m *machine) renewAll() {
	w, asked, operators := m.w, m.w.now, m.w.operators
	if m.renewRetry == 0 {
		operators = []*operator{pick(w, operators)}
	}
	m.renewRetry = min(max(2*m.renewRetry, 500*ms), w.mix.lease/6)
	m.renewAt = asked + m.renewRetry
	for _, o := range operators {
		m.renew(o, func() { m.renewAt, m.renewRetry = asked+w.mix.lease/6, 0 })
	}
}

// renew has an operator read the ledger, and say which members' generations are open.
func (m *machine) renew(o *operator, done func()) {
	w, asked, life := m.w, m.uptime(), m.agent
	var members []fleet.Identity
	for _, s := range m.slots {
		if s.process != nil {
			members = append(members, s.identity)
		}
	}
	w.send(m.host, o.actor, func() {
		if !o.hasLedger() {
			return
		}
		list, covered := w.ledger.list(), filter(members, w.ledger.record.Leases)
		var record *fleet.RecordCopy
		if len(covered) > 0 {
			record = new(w.ledger.copy())
		}
		w.send(o.host, life, func() {
			m.lease.Read(asked, list, w.mix.lease, m.uptime())
			w.leased(m)
			m.open(record, covered...)
			done()
		})
	})
}

// openGate is an operator's word that a member's generation has opened.
func (m *machine) openGate(o *operator, record fleet.RecordCopy, v fleet.VolumeID, done func()) {
	c := record.Record
	id := c.Identity(*c.Member(v))
	if m.lease.For(id).Sub(m.uptime()) <= m.w.mix.lease/12 {
		m.renew(o, done)
		return
	}
	m.w.count("opened with no lease round")
	m.open(&record, id)
	done()
}

func (m *machine) open(record *fleet.RecordCopy, members ...fleet.Identity) {
	for _, s := range m.slots {
		if s.process != nil && slices.Contains(members, s.identity) {
			s.process.keepCopy(*record)
			s.opened = s.identity
		}
	}
	m.spreadLease()
}

// spreadLease hands the lease to each member whose generation is known to have opened.
func (m *machine) spreadLease() {
	for _, s := range m.slots {
		p, id := s.process, s.identity
		if p == nil || s.opened != id && (!m.mounts(s.disk) || s.disk.opened() != id.Generation()) {
			continue
		}
		next, length := pushed{p, id, m.lease.For(id)}, m.lease.Length()
		if next.until != 0 && next != s.pushed {
			s.pushed = next
			m.w.after(p.actor, 0, func() { p.takeLease(id, next.until.Add(-length), length) })
		}
	}
}

// canvass is a warden's round of all the others, or a borrower's questions, in some order.
func (m *machine) canvass() {
	w, life, round := m.w, m.agent, m.lease.Ask(m.uptime())
	for _, named := range round.Wardens {
		other := w.machine(named.Machine)
		w.send(m.host, other.agent, func() {
			answer := other.lease.Answer(round.Has, other.uptime())
			w.send(other.host, life, func() {
				before := m.lease.Due()
				m.lease.Hear(round, answer, m.uptime())
				if w.leased(m); m.lease.Due() > before && round.Mints {
					w.count("warden's lease renewed")
				} else if m.lease.Due() > before {
					w.count("lease borrowed")
				}
			})
		})
	}
}

// tendWardens hands them the list, and names others in place of those that are silent.
func (o *operator) tendWardens() {
	w, l := o.w, &o.w.ledger
	if !o.hasLedger() {
		return
	}
	list, sets := l.list(), l.settings.Wardens
	o.handover.Begin(list, sets)
	for _, named := range o.handover.Pending() {
		m := w.machine(named.Machine)
		w.send(o.host, m.agent, func() {
			m.lease.See(list, m.uptime())
			holds := m.lease.List().Stamp
			w.send(m.host, o.actor, func() { o.handover.Note(list.Stamp, m.ID, holds) })
		})
	}
	w.noteHeld(o)
	var machines [firstOperator]warden.Candidate
	for i, m := range w.machines {
		machines[i] = warden.Candidate{Warden: fleet.Warden{Machine: m.ID}, Zone: m.Zone, Rack: m.Rack, Away: o.judge.Of(m.ID, o.time()).Age > w.mix.lease || w.unfit[m.host]}
	}
	// Most passes find nothing to change, and choosing is slow.
	if !o.owns() || len(sets.Earlier) == 0 && !sets.Lost && w.allSit(machines[:]) {
		return
	}
	if next := warden.Renew(o.handover.Retire(sets), slices.Clone(machines[:])); !reflect.DeepEqual(next, sets) {
		if !reflect.DeepEqual(next.Current, sets.Current) && sets.Current.Quorum > 0 {
			w.count("wardens changed")
		}
		w.log("%s names the wardens %v", o.id, next)
		l.set(fleet.Settings{Wardens: next, Unsealed: l.settings.Unsealed})
	}
}

// allSit reports whether the wardens are just the machines that are not away, as they should be in so small a fleet.
func (w *world) allSit(machines []warden.Candidate) bool {
	sitting, i := w.ledger.settings.Wardens.Current.Wardens, 0
	for _, m := range machines {
		if !m.Away {
			if i == len(sitting) || sitting[i] != m.Warden {
				return false
			}
			i++
		}
	}
	return i == len(sitting)
}

func (o *operator) wardens() plan.Wardens {
	return plan.Wardens{Hold: o.handover.Held(o.w.ledger.record.UID), InReach: warden.Suffice(o.w.ledger.settings.Wardens, func(named fleet.Warden) bool {
		m := o.w.machine(named.Machine)
		return !o.machines[m.ID].Silent && o.w.net.carries(o.host, m.host)
	})}
}
