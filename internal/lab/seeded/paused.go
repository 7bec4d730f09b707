package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// pauseBlows are aimed at a cluster that a person has paused, and at what an operator finds in the backup store meanwhile.
var pauseBlows = []fault{
	{"person pauses amid a blow", once(pauseAmidBlow)},
	{"majority returns to an override in a pause", once(returnInPause)},
	{"store is claimed in a pause", once(claimInPause)},
	{"store's entry goes after a person's choice", once(liftAfterChoice)},
}

// settleTime is how long an undisturbed operator may take to do what little it does in a pause.
const settleTime = 12 * time.Second

// pauseCluster is a person's order. It returns what takes the order back.
func (w *world) pauseCluster() (resume func()) {
	w.count("cluster paused")
	w.edit(func(c *fleet.Cluster) { c.Pause = &fleet.Pause{Until: time.Unix(2e9, 0)} })
	return w.lasting("the person's pause", func() { w.edit(func(c *fleet.Cluster) { c.Pause = nil }) })
}

func (o *operator) Paused(c *fleet.Cluster) bool { return c.Pause.Active(o.time()) }

// report gives a finding to a reconciler of its own, on any operator that can take it.
func (w *world) report(f plan.Finding) {
	if o := pick(w, filter(w.operators, func(o *operator) bool { return o.awake() && o.hasLedger() })); o != nil {
		o.newWorker().step(reconcile.Note{Record: o.Cached(), Finding: f})
	}
}

// decideOn is report for a caller that needs the outcome at once. It reports whether the record has changed.
func (w *world) decideOn(f plan.Finding) (changed bool) {
	c := w.ledger.record
	d := plan.Next(plan.Observation{Cluster: c, Paused: c.Pause != nil, Finding: f}, nil)
	return d.Record != nil && w.swap(w.ledger.version, *d.Record, "an operator")
}

// pauseAmidBlow has the pause begin before a blow, or at some step of the recovery from it.
func pauseAmidBlow(w *world, _ *process) {
	pause := func() {
		if w.calm == 0 {
			w.after(nil, w.between(time.Second, 40*time.Second), w.pauseCluster())
		}
	}
	if w.chance(0.5) {
		pause()
	} else {
		w.traps = append(w.traps, &trap{"", 1 + w.rand.IntN(20), func(string, aim) { pause() }})
	}
	w.inject(pick(w, blows), aim{})
}

func returnInPause(w *world, leader *process) {
	w.pauseCluster()
	mend := w.hideMajority(leader)
	w.calmHeldUntil += 2 * settleTime
	w.every(nil, time.Second, func() {
		if w.ledger.record.Override != nil {
			mend()
		}
	})
	w.expectInPause("an override lapses once the cluster serves again", func(c fleet.Cluster) bool {
		serving := filter(c.Members, func(m fleet.Member) bool {
			return m.Role == fleet.Voter && slices.ContainsFunc(w.serving(m), w.inPlainSight)
		})
		return c.Override != nil && c.Dispute == "" && len(serving) == len(c.Members)
	})
}

func claimInPause(w *world, leader *process) {
	w.pauseCluster()
	w.mix.hasty = false
	end := fleet.Position{Term: leader.state.Term, Index: 1 << 30}
	w.report(plan.LacksStoresEnd{UID: uid, Generation: leader.id.Generation(), End: end})
	w.after(nil, time.Second, func() {
		if w.ledger.down > 0 || w.ledger.ended || !w.ledger.record.MayBlockBehindStore() {
			return
		}
		if !w.decideOn(plan.MayLackClaimedEnd{UID: uid, End: end}) {
			w.breach("a claim stops a cluster that is behind the store", "it is %s", describe(w.ledger.record))
		}
		if w.chance(0.5) {
			w.report(plan.ClaimWaits{})
		}
	})
	w.every(nil, time.Second, func() {
		if w.calm != 0 && w.ledger.record.BehindStore() {
			w.report(plan.HasStoresEnd{})
		}
	})
	w.expectInPause("a claim stops a cluster that is behind the store", func(c fleet.Cluster) bool {
		return c.BehindStore() && c.Override == nil && slices.ContainsFunc(c.Members, func(m fleet.Member) bool {
			return slices.ContainsFunc(w.serving(m), func(p *process) bool { return p.machine.ID == m.Machine && w.inPlainSight(p) })
		})
	})
}

// liftAfterChoice has the store lose its entry just as a person has chosen the members' history.
func liftAfterChoice(w *world, leader *process) {
	w.mix.hasty = true
	storeRunsAhead(w, leader)
	w.every(nil, 20*ms, func() {
		if c := w.ledger.record; c.BehindStore() && c.Override != nil {
			w.count("store's entry went after a choice")
			w.report(plan.HasStoresEnd{})
		}
	})
}

// inPlainSight reports whether every operator that is awake can reach the ledger, a member and its agent, and one is.
func (w *world) inPlainSight(p *process) bool {
	awake := filter(w.operators, func(o *operator) bool { return o.awake() })
	return w.net.chaotic == 0 && len(awake) > 0 && p.awake() && p.machine.agent.awake() && p.proves() && !p.machine.readOnly &&
		!slices.ContainsFunc(awake, func(o *operator) bool { return !o.hasLedger() || !w.net.joins(o.host, p.host) })
}

// expectInPause breaks a promise if a paused cluster is wrong in some way for settleTime, with no fault meanwhile.
func (w *world) expectInPause(promise string, wrong func(fleet.Cluster) bool) {
	right := w.now
	w.every(nil, 100*ms, func() {
		if c := w.ledger.record; c.Pause == nil || !wrong(c) {
			right = w.now
		} else if w.now-max(right, w.disturbed) > settleTime {
			w.breach(promise, "it is paused, and still %s", describe(c))
		}
	})
}

// leftAlone checks a decision about a paused cluster.
func (w *world) leftAlone(p *pass) {
	was, d := p.Cluster, p.decision
	if was.Pause == nil || was.Will.At(fleet.WillInEffect) && (d.Record == nil || d.Record.Phase == fleet.Open) {
		return
	}
	const promise = "a paused cluster is left alone"
	for _, s := range d.Steps {
		reads := s.Testify != nil && (s.Testify.Seal == 0 || was.BehindStore()) || s.TestifyMirror != nil && !s.TestifyMirror.Seal
		if !reads && s.NoteMirrors == nil {
			w.breach(promise, "it is told to %v", s)
		}
	}
	next := d.Record
	if _, claimed := p.Finding.(plan.MayLackClaimedEnd); next == nil || claimed {
		return
	}
	sameMembers := slices.EqualFunc(was.Members, next.Members, func(a, b fleet.Member) bool { return a.ID == b.ID && a.Role == b.Role && a.Evict == b.Evict })
	if next.Phase != was.Phase || next.Generation != was.Generation || next.Hold != was.Hold || !sameMembers {
		w.breach(promise, "it becomes %s", describe(*next))
	}
	switch {
	case was.Override != nil && next.Override == nil:
		w.count("override lapsed in a pause")
	case was.Blocked == nil && next.Blocked != nil:
		w.count("blocked in a pause")
	}
}
