package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// aimedAtWills each bring about a trap that the model of wills found, and that chance meets in too few seeds.
var aimedAtWills = []fault{
	{"zone dies under a will", withWill(func(w *world, _ *fleet.Will) { w.death(w.willsZone()) })},
	{"zone is lost while a mirror moves", withWill(loseZoneAmidMove)},
	{"heir is behind", withWill(leaveHeirBehind)},
	{"old keeper forgets the heir's seal", withWill(forgetHeirsSeal)},
	{"heir reaches one standby", withWill(reachOneStandby)},
	{"heir opens unseen", withWill(openUnseen)},
	{"heir opens unseen, and a standby is lost", withWill(loseStandbyUnseen)},
	{"heir opens unseen, and its volume goes back", withWill(undoHeirUnseen)},
	{"heir opens unseen, and the ledger is lost", withWill(loseLedgerInContest)},
	{"heir commits its tail, and never opens", withWill(commitTailUnopened)},
	{"standby forgets its seal", withWill(forgetStandbysSeal)},
	{"word comes again after a decline", withWill(repeatDeclinedWord)},
	{"word comes after a rebuild", withWill(delayWordPastRebuild)},
	{"verdict comes after a person's order", withWill(judgeAfterOrder)},
	{"ledger goes back behind a verdict", withWill(undoVerdict)},
}

// withWill strikes one time in a run, and keeps the calm away while the blow plays out.
func withWill(do func(*world, *fleet.Will)) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		will := w.ledger.record.Will
		return will.At(fleet.WillMade) && once(func(w *world, _ *process) { do(w, will) })(w, at)
	}
}

func (w *world) heirsMachine(will *fleet.Will) *machine {
	return w.machine(will.Voter(will.Heir.Volume).Site.Machine)
}

// untilAlarm is how long a voter that is cut off takes to raise its alarm, with some to spare.
const untilAlarm = 2 * message.AlarmAfter

func (w *world) cutApart(one, other []*machine) (mend func()) {
	return w.lasting("the cut", all(w.net.cut(hostsOf(one), hostsOf(other)), w.net.cut(hostsOf(other), hostsOf(one))))
}

// alarmHeir cuts the heir off from the majority, which serves on, and acts once the heir has noticed.
func (w *world) alarmHeir(will *fleet.Will, then func()) {
	w.cutApart(w.willsZone(), []*machine{w.heirsMachine(will)})
	w.after(nil, untilAlarm, func() {
		if w.calm == 0 {
			w.disturbed = w.now
			then()
		}
	})
}

// idleOperators leaves them answering agents and giving verdicts, but too busy to look at the cluster.
func (w *world) idleOperators() (end func()) {
	for _, o := range w.operators {
		if o.idle = true; o.worker != nil {
			o.worker.finished, o.worker = true, nil
		}
	}
	return w.lasting("the operators' idleness", func() {
		for _, o := range w.operators {
			o.idle = false
		}
	})
}

func leaveHeirBehind(w *world, will *fleet.Will) {
	w.idleOperators()
	w.every(nil, 100*ms, w.request)
	w.alarmHeir(will, w.judgeWillsZone)
}

// loseZoneAmidMove drains or stalls a keeper, and takes the zone away, truly or not, at some point of its mirror's move.
func loseZoneAmidMove(w *world, will *fleet.Will) {
	keeper := w.machine(pick(w, will.Mirrors).Site.Machine)
	if w.mix.impatient = w.chance(0.3); w.mix.impatient {
		w.stallBriefly(keeper)
	} else {
		w.upkeep.drained[keeper.host]++
		w.until("the keeper's drain", func() { w.upkeep.drained[keeper.host]-- })
	}
	w.every(nil, 100*ms, w.request)
	w.at(pick(w, []string{"noted", "aligned"}), func() {
		w.after(nil, w.between(0, 300*ms), func() {
			if w.calm == 0 {
				w.idleOperators()
				w.inject(pick(w, zoneLosses), aim{})
			}
		})
	})
}

// forgetHeirsSeal puts the old keepers' disks back to just before the seal, while the old majority is alive.
func forgetHeirsSeal(w *world, will *fleet.Will) {
	leaveHeirBehind(w, will)
	w.at("heir opens", func() {
		for _, named := range will.Mirrors {
			m := w.machine(named.Site.Machine)
			if k := m.keeps(named.ID); k != nil {
				k.sealed = false
				m.restartAgent()
			}
		}
	})
}

func reachOneStandby(w *world, will *fleet.Will) {
	w.cutApart([]*machine{w.heirsMachine(will)}, []*machine{w.machine(pick(w, will.Standbys).Site.Machine)})
	w.alarmHeir(will, w.judgeWillsZone)
}

// commitTailUnopened leaves an heir that led with writes which its followers sent, and lack. It commits those alone, out of
// everybody's reach. The followers then go on without it, and propose their writes again.
func commitTailUnopened(w *world, will *fleet.Will) {
	for _, leader := range filter(w.processes, (*process).leads) {
		leader.transfer(will.Heir.Member, uint64(leader.term()))
	}
	w.after(nil, 100*ms, func() { loseHeirsTail(w, will) })
}

func loseHeirsTail(w *world, will *fleet.Will) {
	m, zone := w.heirsMachine(will), w.willsZone()
	w.lasting("the cut from the heir", w.net.cut([]host{m.host}, hostsOf(zone)))
	for _, follower := range zone {
		for _, p := range follower.processes() {
			w.askOnce(p, true, func() {})
		}
	}
	w.after(nil, 20*ms, func() {
		var pauses []func()
		for _, follower := range zone {
			for _, p := range follower.processes() {
				pauses = append(pauses, w.pause(p.actor))
			}
		}
		resume := w.lasting("the followers' pause", all(pauses...))
		w.alarmHeir(will, w.judgeWillsZone)
		w.at("heir decides", func() {
			w.lasting("the heir's absence", w.sever([]*machine{m}, w.disksOn([]*machine{m})))
			w.after(nil, 100*ms, resume)
		})
	})
}

// onceHeirServes hides the heir, so that it takes writes of which no floor is reported, and then acts.
func (w *world) onceHeirServes(will *fleet.Will, then func()) {
	wake := w.idleOperators()
	w.alarmHeir(will, w.judgeWillsZone)
	w.at("heir decides", func() {
		m := w.heirsMachine(will)
		w.cutApart([]*machine{m}, filter(w.machines, func(other *machine) bool {
			return other != m && !slices.ContainsFunc(slices.Concat(will.Standbys, will.Mirrors), func(s fleet.WillMirror) bool { return s.Site.Machine == other.ID })
		}))
		w.lasting("the heir's hiding", w.hideFromOperators(m))
	})
	w.at("heir opens", func() {
		for _, p := range w.heirsMachine(will).processes() {
			w.every(p.actor, 100*ms, func() { w.askOnce(p, w.chance(0.5), func() {}) })
		}
		w.after(nil, 300*ms, func() {
			if w.calm == 0 {
				then()
				wake()
			}
		})
	})
}

func (w *world) hideStandby(s fleet.WillMirror) (mend func()) {
	return w.lasting("the standby's hiding", w.hideFromOperators(w.machine(s.Site.Machine)))
}

func openUnseen(w *world, will *fleet.Will) {
	w.mix.hasty = w.chance(0.7)
	w.onceHeirServes(will, func() {
		for _, s := range will.Standbys {
			w.until("the standby's hiding", w.hideStandby(s))
		}
	})
}

func loseStandbyUnseen(w *world, will *fleet.Will) {
	w.onceHeirServes(will, func() {
		lost := w.rand.IntN(2)
		m := w.machine(will.Standbys[lost].Site.Machine)
		loseStandby(w, m, m.keeps(will.Standbys[lost].ID))
		w.hideStandby(will.Standbys[1-lost])
		// A request from when the will was drafted may still be on its way.
		w.after(m.agent, 0, func() {
			m.makeStandby(message.StandbyRequest{ID: will.Standbys[lost].ID, Of: will.Heir}, func(fleet.MirrorTestimony, *fleet.Refusal) {})
		})
	})
}

// undoHeirUnseen has a power cut take the heir's volume back to before its freeze, while its standbys are slow to answer.
func undoHeirUnseen(w *world, will *fleet.Will) {
	m, d := w.heirsMachine(will), w.volume(will.Heir.Volume)
	var before contents
	w.at("heir acts", func() { before = d.contents })
	wake := w.idleOperators()
	w.alarmHeir(will, w.judgeWillsZone)
	w.at("heir opens", func() {
		m.powerOff()
		if before.last != nil {
			w.undoTo(d, before)
		}
		m.powerOn()
		for _, s := range will.Standbys {
			w.after(nil, w.between(5*time.Second, 20*time.Second), w.hideStandby(s))
		}
		wake()
	})
}

// loseLedgerInContest leaves a copy of the record that lists the heir's generation as void for the time being.
func loseLedgerInContest(w *world, will *fleet.Will) {
	w.every(nil, proveEvery, w.prove)
	w.onceHeirServes(will, func() {})
	w.at("will contested", func() {
		if left := w.ledger.copy(); left.Record.Will.At(fleet.WillContested) {
			w.ledger.floors = fleet.Floors{}
			w.restartOperators()
			w.endLedger(left, "it is lost")
		}
	})
}

// forgetStandbysSeal keeps the heir from both standbys until they have shown that it never opens. They then lose their seals.
func forgetStandbysSeal(w *world, will *fleet.Will) {
	w.wills.patience = time.Minute
	m := w.heirsMachine(will)
	var keepers []*machine
	for _, s := range will.Standbys {
		keepers = append(keepers, w.machine(s.Site.Machine))
	}
	w.alarmHeir(will, w.judgeWillsZone)
	w.at("heir decides", func() {
		mend, hidden := w.cutApart([]*machine{m}, keepers), w.lasting("the heir's hiding", w.hideFromOperators(m))
		w.at("will void", func() {
			wake := w.idleOperators()
			for i, keeper := range keepers {
				if k := keeper.keeps(will.Standbys[i].ID); k != nil && k.standby {
					undoStandby(w, keeper, k)
				}
			}
			mend()
			w.after(nil, 2*answerWait, all(wake, hidden))
		})
	})
}

// repeatDeclinedWord has a false verdict declined, and its word arrive again once the heir's alarm is up.
func repeatDeclinedWord(w *world, will *fleet.Will) {
	m := w.heirsMachine(will)
	w.judgeWillsZone()
	word := w.wordOf(w.ledger.record)
	if !word.Record.Will.At(fleet.WillInEffect) {
		return
	}
	w.after(nil, time.Second, func() {
		if w.chance(0.5) {
			m.restartAgent()
		}
		w.after(nil, 2*untilAlarm, w.idleOperators())
		w.alarmHeir(will, func() { w.sendWord(m.host, m, word) })
	})
}

// delayWordPastRebuild loses the ledger just after a verdict, whose word arrives once the cluster runs on.
func delayWordPastRebuild(w *world, will *fleet.Will) {
	w.every(nil, proveEvery, w.prove)
	m := w.heirsMachine(will)
	inEffect, _ := w.ledger.record.After(0, fleet.PlaceVerdict{Number: 1, Down: []string{"zone/z0"}})
	word := w.wordOf(inEffect)
	if !word.Record.Will.At(fleet.WillInEffect) || !w.swap(w.ledger.version, word.Record, "a verdict") || !loseLedger(w, aim{}) {
		return
	}
	if w.chance(0.5) {
		w.lasting("the heir's absence from the survey", w.net.cut([]host{ledgerHost}, []host{m.host}))
	}
	for _, s := range will.Standbys { // a keeper that reached an operator would delete its standby, which stops the heir too
		keeper := []host{w.machine(s.Site.Machine).host}
		w.lasting("the keeper's silence", w.net.cut(keeper, []host{firstOperator, firstOperator + 1, firstOperator + 2}))
	}
	w.after(nil, w.mix.lease*11/10+6*time.Second, func() {
		w.after(nil, 2*untilAlarm, w.idleOperators())
		w.alarmHeir(will, func() { w.sendWord(m.host, m, word) })
	})
}

func judgeAfterOrder(w *world, will *fleet.Will) {
	w.after(nil, 2*untilAlarm, w.idleOperators())
	if w.chance(0.5) {
		w.pauseCluster()
	} else {
		w.every(nil, patience/4, w.finishDeletion)
		deleteCluster(w, aim{})
	}
	w.alarmHeir(will, w.judgeWillsZone)
}

// undoVerdict puts the ledger back to just before a verdict, whose word has left.
func undoVerdict(w *world, will *fleet.Will) {
	w.after(nil, raiseEvery/2, w.keepRaising) // so that no routine raise comes between the two
	w.every(nil, proveEvery, w.prove)
	w.alarmHeir(will, func() {
		before := w.ledger.copy()
		if w.judgeWillsZone(); w.ledger.record.Will.At(fleet.WillInEffect) {
			w.after(nil, 6*ms, func() { w.putBack(before) })
		}
	})
}
