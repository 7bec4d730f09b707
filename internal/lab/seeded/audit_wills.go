package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// The checks of rules 23 and 24 against the truth.

func heirsPass(word message.Word) *pass {
	return &pass{
		Observation: plan.Observation{Cluster: word.Record, Floors: word.Floors},
		witnessed:   map[fleet.VolumeID]*witnessed{}, mirrors: map[fleet.MirrorID]mirrorFiles{},
	}
}

// heirActs checks a will as its heir begins to seal. The record may have moved on, but only by closing the generation.
func (w *world) heirActs(word message.Word) {
	w.count("heir acts")
	c, will := w.ledger.record, word.Record.Will
	for _, m := range word.Record.Mirrors {
		if m.Of.Generation() == word.Record.Generation && (m.State == fleet.Attaching || m.State == fleet.Released) {
			w.count("heir acts with a mirror " + string(m.State))
		}
	}
	runsOn := c.Phase == fleet.Open && c.Generation == word.Record.Generation && (!c.Will.At(fleet.WillInEffect) || c.Will.ID != will.ID)
	if runsOn && !w.afterForgetting("an heir's act") {
		w.breach("an heir acts only on a will in effect", "will %s is not, in %s", will.ID, describe(c))
	}
}

// heirDecided checks an heir's certificate as any other, if it can still lead anywhere.
func (w *world) heirDecided(p *pass, cert fleet.Certificate) {
	w.log("the heir's certificate: %s", cert.Why)
	if now := w.ledger.record.Will; now.Unsettled() && now.ID == p.Cluster.Will.ID {
		w.certified(p, &cert)
	}
}

// heirsAccountedFor checks that a recovery goes on from no heir's generation whose certificate is missing (promise 7).
// One that only finishes an override keeps nothing of a generation whose logs were never read.
func (w *world) heirsAccountedFor(record fleet.Cluster, next *fleet.Certificate) {
	if earlier := next.Case.Earlier; earlier != nil && earlier.Kind() == fleet.NewHistory {
		return
	}
	for _, g := range []fleet.Generation{next.Case.Opened, next.Origin.Log.Last.Term.Generation()} {
		if slices.Contains(record.Contested, g) {
			w.breach("every generation in the history has a certificate", "generation %d goes on from %d, whose heir's is lost", next.Generation, g)
		}
	}
}

// heirOpened checks a generation whose gate the heir opens. An operator that has sealed it meanwhile may have got there first.
func (w *world) heirOpened(will *fleet.Will) {
	g := will.Heir.Generation()
	w.count("heir opens")
	w.log("the heir opens generation %d", g)
	if g <= w.truth.opened() {
		for i, o := range w.truth.openings {
			w.truth.openings[i].presumed = o.presumed && o.generation != g
		}
		return
	}
	if c := w.ledger.record; c.Lapsed.Has(g) && !c.Will.Unsettled() && c.Hold == nil && c.Provisional == nil {
		w.undoneOrBreach(will, "a void generation never opens")
	}
	if c := w.ledger.record; c.Phase == fleet.Open && !c.Will.Unsettled() && w.ledger.down == 0 && w.truth.missed.phase == "" {
		w.breach("no heir opens beside a generation that runs on", "the record is %s", describe(c))
	}
	if w.truth.override == nil { // or else a person has vouched that the heir is off, and the gate's own checks show if that held
		w.truth.will = will
		w.opened(g)
	}
}

// heirBringsBack checks the one change of members that a will stands in for the record of (rule 9).
func (w *world) heirBringsBack(will *fleet.Will, rejoin heir.Rejoin) {
	add, to := rejoin.Add.Proposal, rejoin.Rewrite.Rewrite.To
	if add.Kind != fleet.AddLearner || add.Member != to.Member || len(add.From) != 1 || will.Voter(to.Volume).Tenure == "" {
		w.breach("an heir only adds a survivor as a learner", "it asks for %v in %v", add.Change, add.From)
	}
	w.truth.proposals, w.truth.broughtBack = append(w.truth.proposals, add), to
}

// forgetPresumed takes back the last opening if only a contest presumed it, and a rebuilt record lacks it. A contest goes by
// a commit that the heir may have had only in memory, so the volumes need not show it. No client has seen that generation,
// and the next one is then checked against the writes of the one before.
func (w *world) forgetPresumed(rebuilt fleet.Cluster) {
	t := &w.truth
	if last := len(t.openings) - 1; last >= 0 && t.openings[last].presumed && rebuilt.Opened < t.opened() {
		w.count("a rebuild undoes a contest's guess")
		t.openings = t.openings[:last]
	}
}

// onStandbys reports whether a generation is an heir's, and both standbys have synced an entry.
func (w *world) onStandbys(g fleet.Generation, e *entry) bool {
	will := w.truth.will
	return will != nil && will.Heir.Generation() == g && !slices.ContainsFunc(will.Standbys, func(s fleet.WillMirror) bool {
		held := w.truth.mirrored[s.ID].last
		return held == nil || !held.holds(e)
	})
}

// willRecorded checks a change to a record that has a will, or had one.
func (w *world) willRecorded(before, after fleet.Cluster) {
	was, now := before.Will, after.Will
	if now != nil && (was == nil || was.Stage != now.Stage) {
		w.count("will " + string(now.Stage))
		if now.At(fleet.WillContested) {
			w.truth.contestedAt = w.now
		}
		w.reached("will "+string(now.Stage), w.volume(now.Heir.Volume), nil)
	}
	if to := w.truth.broughtBack; was.Unsettled() && after.Opened != before.Opened && after.Opened == to.Generation() {
		if m := after.Member(to.Volume); m == nil || m.ID != to.Member {
			w.breach("the record gives a survivor the ID that its heir did", "%v is not in %s", to, describe(after))
		}
	}
	released := slices.ContainsFunc(after.Mirrors, func(m fleet.Mirror) bool { return m.State == fleet.Released && !slices.Contains(before.Mirrors, m) })
	switch {
	case now.At(fleet.WillInEffect) && (released || after.Proposal != nil):
		w.breach("a will in effect allows no release or change of members", "it is %s", describe(after))
	case now.At(fleet.WillInEffect) && !was.At(fleet.WillInEffect) && (before.Pause != nil || before.Hold != nil || before.Override != nil || before.Deleting):
		w.breach("no will takes effect against a person's order", "it was %s", describe(before))
	case was.At(fleet.WillInEffect) && now == nil && after.Generation == before.Generation:
		w.count("will declined")
	case was.At(fleet.WillInEffect) && now == nil:
		w.count("heir recorded")
	case was.At(fleet.WillContested) && after.Opened != before.Opened:
		w.count("contested heir may have opened")
	case was.At(fleet.WillVoid) && now == nil && after.Generation == before.Generation:
		w.count("void heir had begun")
	case was.At(fleet.WillContested) && now.At(fleet.WillVoid) && w.truth.opened() == now.Heir.Generation():
		w.undoneOrBreach(now, "a generation that opened is never void")
	case before.Hold == nil && after.Hold.Kind() == fleet.HeldForHeir:
		w.count("held for an heir")
	}
}

// undoneOrBreach is for a generation that opened, and was taken not to have. The only excuse is rule 7's window: a
// standby has gone back unseen and the other can't be read, or the heir's volume has and neither can.
func (w *world) undoneOrBreach(will *fleet.Will, promise string) {
	standbys, d := w.standbysOf(will), w.volume(will.Heir.Volume)
	shows := slices.ContainsFunc(standbys, func(k *kept) bool {
		keeper := w.machine(will.Standbys[slices.IndexFunc(will.Standbys, func(s fleet.WillMirror) bool { return s.ID == k.ref.ID })].Site.Machine)
		return k.undone == nil && !k.damaged && k.last != nil && w.reachableFor(keeper)
	})
	waited := w.now-w.truth.contestedAt >= 25*time.Second // rule 12's wait for a keeper
	if !shows && (d.undone != nil && waited || slices.ContainsFunc(standbys, func(k *kept) bool { return k.undone != nil })) {
		w.endExcused("in rule 7's window: an heir's opening was undone")
	}
	w.breach(promise, "will %s reserved generation %d", will.ID, will.Heir.Generation())
}

// reachableFor reports whether every operator that is awake could read a machine, and has long been able to.
func (w *world) reachableFor(m *machine) bool {
	return m.agent.awake() && w.net.chaotic == 0 && !slices.ContainsFunc(w.operators, func(o *operator) bool {
		return o.awake() && (!w.net.joins(o.host, m.host) || o.machines[m.ID].Silent)
	})
}
