package seeded

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/warden"
)

// A cluster's life has an override or two, and few of those meet a warden's restart or replacement. So the
// wardens have runs of their own, with no cluster: fences, restarts, partitions and new sets come thick and fast.

// fences is what the checker knows of those runs.
type fences struct {
	// held is when an operator first took each fence to be held.
	held map[fleet.ClusterUID]time.Duration
	// unfit machines are not to be wardens, as in a fleet that has more than it needs.
	unfit [firstOperator]bool
}

func (w *world) noteHeld(o *operator) {
	for _, uid := range w.ledger.settings.Unsealed {
		if _, noted := w.held[uid]; !noted && o.handover.Held(uid) == warden.Forever {
			w.held[uid] = w.now
			w.count("fence held")
			w.log("%s finds the fence of %s held", o.id, uid)
		}
	}
}

// leased checks that a lease which lacks a fence ends within the wait that began when the fence was held.
func (w *world) leased(m *machine) {
	for _, uid := range w.ledger.settings.Unsealed {
		held, is := w.held[uid]
		left := time.Duration(float64(m.lease.For(fleet.Identity{UID: uid, Member: fleet.NewMemberID(1, 1)}).Sub(m.uptime())) / m.rate)
		if is && left > 0 && w.now+left > held+w.mix.lease*11/10 {
			w.breach("no lease outlasts its fence", "%s has %s left for %s, whose fence was held %s ago", m.ID, left, uid, w.now-held)
		}
	}
}

// tryWardens is the script of such a run.
func (w *world) tryWardens() {
	w.held, w.mix.clocks, w.mix.lease = map[fleet.ClusterUID]time.Duration{}, fleet.ClocksRun, pick(w, []time.Duration{5 * time.Second, 8 * time.Second})
	for _, o := range w.operators {
		o.idle = true // so no cluster is made
	}
	w.reseat()
	troubles := filter(wardenTroubles, func(func(*world) func()) bool { return w.chance(0.8) })
	w.every(nil, pick(w, []time.Duration{300 * ms, time.Second, 3 * time.Second}), func() {
		if trouble := pick(w, troubles); trouble != nil && w.calm == 0 {
			w.after(nil, w.between(0, pick(w, []time.Duration{w.mix.lease / 2, 3 * w.mix.lease})), w.lasting("a trouble", trouble(w)))
		}
	})
	w.every(nil, w.mix.lease/2, w.addFence)
	w.after(nil, 10*w.mix.lease, func() {
		w.calm = w.now
		all(w.undo...)()
		w.after(nil, 2*w.mix.lease, w.outliveLedger)
	})
}

func (w *world) addFence() {
	if l := &w.ledger; l.down == 0 && w.calm == 0 {
		gone := fleet.ClusterUID(fmt.Sprint("gone", len(l.settings.Unsealed)))
		l.set(fleet.Settings{Wardens: l.settings.Wardens, Unsealed: append(slices.Clip(l.settings.Unsealed), gone)})
	}
}

func (w *world) cutFromOperators(machines []*machine) (mend func()) {
	inside, operators := hostsOf(machines), []host{firstOperator, firstOperator + 1, firstOperator + 2}
	w.log("hosts %v lose the operators", inside)
	return all(w.net.cut(inside, operators), w.net.cut(operators, inside))
}

func (w *world) restartAgent(m *machine) {
	w.log("the agent of %s restarts", m.ID)
	m.agent.dead = true
	m.startAgent()
}

// forgetFence restarts the only warden that has a new fence, and then cuts it off with a bare majority.
func forgetFence(w *world) func() {
	set := w.ledger.settings.Wardens.Current
	if set.Quorum == 0 {
		return func() {}
	}
	var majority []*machine
	for _, i := range w.rand.Perm(len(set.Wardens))[:set.Quorum] {
		majority = append(majority, w.machine(set.Wardens[i].Machine))
	}
	var mends []func()
	step := func(after time.Duration, do func() func()) {
		w.after(nil, after, func() {
			if w.calm == 0 {
				mends = append(mends, w.lasting("a step", do()))
			}
		})
	}
	others := w.cutFromOperators(filter(w.machines, func(m *machine) bool { return m != majority[0] }))
	w.addFence()
	step(handEvery, func() func() {
		w.restartAgent(majority[0])
		return w.cutFromOperators(majority[:1])
	})
	step(2*handEvery, func() func() { return w.sever(majority, nil) })
	w.after(nil, 2*handEvery, others)
	w.after(nil, 2*w.mix.lease, func() { all(mends...)() })
	return func() {}
}

// wardenTroubles each return what ends them.
var wardenTroubles = []func(*world) func(){
	forgetFence,
	func(w *world) func() {
		w.restartAgent(pick(w, w.machines))
		return func() {}
	},
	func(w *world) func() { return w.sever(w.someMachines(), nil) },
	func(w *world) func() { return w.cutFromOperators(w.someMachines()) },
	func(w *world) func() { return w.pause(pick(w, w.machines).agent) },
	func(w *world) func() {
		w.net.chaotic++
		return func() { w.net.chaotic-- }
	},
	func(w *world) func() {
		w.reseat()
		return func() {}
	},
	func(w *world) func() {
		if !w.chance(0.2) {
			return func() {}
		}
		lost := w.chance(0.3)
		w.ledger.down++
		return func() {
			if w.ledger.down--; lost {
				w.count("wardens lost in a rebuild")
				w.ledger.loseWardens()
			}
		}
	},
}

func (w *world) someMachines() []*machine {
	share := pick(w, []float64{0.15, 0.4})
	return filter(w.machines, func(*machine) bool { return w.chance(share) })
}

// reseat leaves from three to five machines fit to be wardens, so that the others borrow.
func (w *world) reseat() {
	fit := 3 + w.rand.IntN(3)
	for place, i := range w.rand.Perm(len(w.machines)) {
		w.unfit[i] = place >= fit
	}
}

// outliveLedger ends the ledger for good, with as many wardens as can be spared. All other machines must keep their leases.
func (w *world) outliveLedger() {
	set := w.ledger.settings.Wardens
	if len(set.Earlier) > 0 || set.Lost || len(w.held) < len(w.ledger.settings.Unsealed) {
		w.breach("the wardens settle", "they are %+v, and hold %d fences of %d", set, len(w.held), len(w.ledger.settings.Unsealed))
	}
	w.ledger.down++
	for _, named := range set.Current.Wardens[set.Current.Quorum:] {
		w.machine(named.Machine).powerOff()
	}
	w.every(nil, 100*ms, func() {
		for _, m := range w.machines {
			if !m.off && m.lease.For(fleet.Identity{UID: "sound", Member: fleet.NewMemberID(1, 1)}) <= m.uptime() {
				w.breach("most of the fleet needs no ledger", "the lease of %s has run out", m.ID)
			}
		}
	})
	w.after(nil, 5*w.mix.lease, func() { w.end("with leases and no ledger") })
}

// hideVoters cuts every member off together, so that they renew each other's leases, and leaves a backup to override from.
func hideVoters(w *world, _ *process) {
	w.mix.backups = true
	w.takeBackup()
	w.after(nil, time.Second, func() { w.hideAllBut("") })
}

// hideAllButLeaver does that to all but a voter whose removal has just been proposed.
func hideAllButLeaver(w *world, leader *process) {
	leaver := pick(w, filter(w.ledger.record.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && m.ID != leader.id.Member }))
	if leaver.Volume == "" {
		return
	}
	w.edit(func(c *fleet.Cluster) { c.Member(leaver.Volume).Evict = &fleet.Eviction{Why: "a person asked"} })
	var await func()
	await = func() {
		if p := w.ledger.record.Proposal; p != nil && p.Member == leaver.ID {
			w.hideAllBut(leaver.Volume)
		} else {
			w.at("proposed", await)
		}
	}
	w.at("proposed", await)
}

func (w *world) hideAllBut(v fleet.VolumeID) {
	machines := w.machinesOf(filter(w.memberDisks(), func(d *disk) bool { return d.id != v }))
	if w.calm == 0 {
		w.mix.hasty, w.disturbed = true, w.now
		w.lasting("the partition", w.sever(machines, w.disksOn(machines)))
	}
}
