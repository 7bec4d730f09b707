package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// aimed blows each bring about the one situation that a rule is there for, which chance does in too
// few seeds. They are picked only by name, so a new one changes no other seed.
var aimed = slices.Concat(oldLedgers, leaseBlows, returns, stalls, rarities, pollBlows, offerBlows, hearsayBlows, rowBlows, pauseBlows, impatience, []fault{
	{"permit arrives after the certificate", once(latePermit)},
	{"lease arrives after an override", once(lateLease)},
	{"majority returns after an override's decision", once(returnLate)},
	{"mirrors return after an override's decision", returnMirrorsLate},
	{"majority returns while the store is slow", once(returnDuringStall)},
	{"mirrors can be read after an override's decision", readMirrorsLate},
	{"second override meets a returning majority", once(overrideTwice)},
	{"majority wakes under hung agents", once(wakeUnderHungAgents)},
	{"every voter hidden", once(hideVoters)},
	{"all hidden but a voter that leaves", once(hideAllButLeaver)},
	{"most wardens hidden with the majority", once(hideWardens)},
	{"followers go back behind the leader's report", once(undoFollowers)},
	{"volume goes back on its way to another machine", once(undoOnTheWay)},
	{"ledger lost with an override's only volume", once(loseOverride)},
	{"manifest goes back to before its mirrors", forgetMirrors},
	{"every volume lost", loseEveryVolume},
	{"lone voter burns, and then a keeper", burnLoneVoter},
	{"majority dies with no room to spare", once(crowdSurvivors)},
	{"majority pauses with no room to spare", once(crowdByAPause)},
	{"old process hears its successor's commits", once(strandTail)},
	{"override erased after it has served", once(eraseServedOverride)},
})

// once strikes the leader one time in a run, and keeps the calm away while the blow plays out.
func once(do func(*world, *process)) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		return w.calmHeldUntil == 0 && onLeader(func(w *world, p *process) {
			w.calmHeldUntil = w.now + 3*w.mix.lease + 20*time.Second
			do(w, p)
		})(w, at)
	}
}

// at acts as soon as a step is next taken, unless the faults have stopped by then.
func (w *world) at(step string, do func()) {
	w.traps = append(w.traps, &trap{step, 1, func(string, aim) {
		if w.calm == 0 {
			w.disturbed = w.now
			do()
		}
	}})
}

// hideMajority leaves a leader's majority running where nothing can be sealed, for a hasty person to give up.
func (w *world) hideMajority(leader *process) (mend func()) {
	machines := w.withFollowers(leader)
	w.mix.hasty = true
	return w.lasting("the partition", w.sever(machines, w.disksOn(machines)))
}

// latePermit kills the survivors once their testimony has counted, and gives each an unspent permit from before.
func latePermit(w *world, leader *process) {
	members := slices.Clone(w.processes)
	w.death(w.withFollowers(leader))
	w.at("certified", func() {
		for _, p := range members {
			if m := p.disk.on; m != nil && m.agent.awake() {
				if !p.dead {
					p.exit("killed")
				}
				m.run(p.disk, message.Permit{Identity: p.bornAs, Starts: p.starts}, nil, func(*fleet.Refusal) {})
			}
		}
	})
}

// lateLease holds up the last lease that a hidden majority was given, until another generation has opened.
func lateLease(w *world, leader *process) {
	id, asked := leader.id, leader.machine.uptime()
	if !w.ledger.record.Leases(id) {
		return
	}
	w.hideMajority(leader)
	w.at("opened", func() {
		w.after(leader.actor, 0, func() {
			leader.takeLease(id, asked, w.mix.lease)
			w.askOnce(leader, true, func() {})
		})
	})
}

// hideWardens cuts a majority off with all machines but those of the other members. It goes on minting its own leases.
func hideWardens(w *world, leader *process) {
	hidden := w.withFollowers(leader)
	machines := filter(w.machines, func(m *machine) bool {
		return slices.Contains(hidden, m) || len(m.processes()) == 0 && m.Zone != leader.machine.Zone
	})
	w.mix.hasty = true
	w.lasting("the partition", w.sever(machines, w.disksOn(machines)))
}

// undoFollowers lets a bare majority commit writes that only the leader reports. Then the majority dies,
// the leader's volume is lost, and the others go back to before those writes, still at their own floors.
func undoFollowers(w *world, leader *process) {
	machines := w.withFollowers(leader)
	inside, outside := hostsOf(machines), hostsOf(filter(w.machines, func(m *machine) bool { return !slices.Contains(machines, m) }))
	mend := w.lasting("the partition", all(w.net.cut(inside, outside), w.net.cut(outside, inside)))
	followers := filter(w.disksOn(machines), func(d *disk) bool { return d.on != leader.machine && d.own() })
	var earlier []contents
	for _, d := range followers {
		d.on.agent.dead, earlier = true, append(earlier, d.contents)
		w.lasting("the agent's crash", d.on.startAgent)
	}
	w.askOnce(leader, true, func() {})
	w.after(nil, reportEvery+100*ms, func() {
		w.disturbed = w.now
		w.death(machines)
		w.destroy(leader.disk)
		for i, d := range followers {
			if d.own() {
				w.undoTo(d, earlier[i])
			}
		}
		mend()
	})
}

// loseOverride loses the ledger when only an override's source knows of the new generation. That volume is
// away while the ledger is rebuilt from the old majority, and returns when they have served again.
func loseOverride(w *world, leader *process) {
	w.every(nil, proveEvery, w.prove)
	mend := w.hideMajority(leader)
	w.at("swapped", func() {
		source := w.volume(w.ledger.record.Origin.Source)
		if source == nil || source.on == nil || w.ledger.record.Phase != fleet.Opening {
			return
		}
		back := w.lasting("the source's absence", w.sever([]*machine{source.on}, []*disk{source}))
		mend()
		loseLedger(w, aim{})
		away := w.mix.lease*11/10 + w.between(5*time.Second, 12*time.Second)
		w.after(nil, away, back)
		w.calmHeldUntil = w.now + away
	})
}

// forgetMirrors undoes a volume's notes of its mirrors and nothing else, so that no floor shows it.
func forgetMirrors(w *world, _ aim) bool {
	c := w.ledger.record
	d := w.volume(pick(w, c.InForce(c.Generation)).Of.Volume)
	if d == nil || !d.own() {
		return false
	}
	earlier := d.contents
	earlier.manifest.Mirrors = fleet.MirrorNotes{}
	return w.undoTo(d, earlier)
}
