package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// In an impatient world, members ask for an overdue mirror's replacement, and the judges give verdicts on single machines.
// Both are only hints, so these blows bring them about in vain too, and then take away the copies that a careless
// release or a needless alarm would leave the cluster short of.

var impatience = []fault{
	{"keeper stalls under an impatient member", impatiently(func(w *world, at aim) bool {
		return onKeeper(func(w *world, m *machine, _ *kept) bool {
			w.stallBriefly(m)
			w.after(nil, w.between(detect.SaveWait, detect.Timeout), func() {
				if w.calm == 0 && w.chance(0.7) {
					w.disturbed = w.now
					onMajority((*world).death)(w, at)
				}
			})
			return true
		})(w, at)
	})},
	{"a place fails one machine at a time", impatiently(asOnePlace(func(w *world, machines []*machine) {
		w.death(machines[:len(machines)-1])
		last := machines[len(machines)-1]
		w.after(nil, w.between(0, 3*time.Second), func() {
			switch {
			case w.calm != 0 || !last.agent.awake():
			case w.chance(0.5):
				w.disturbed = w.now
				w.death([]*machine{last})
			default:
				w.disturbed = w.now
				w.stallBriefly(last)
			}
		})
	}))},
}

func impatiently(do func(*world, aim) bool) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		w.mix.impatient = true
		return do(w, at)
	}
}

func (w *world) stallBriefly(m *machine) {
	w.after(nil, w.between(100*ms, detect.Timeout), w.lasting("the stall", w.suspend([]*machine{m})))
}

// mirrorOverdue reports whether the member asks for a mirror's replacement. It has no habit, and so asks as soon as any could.
func (p *process) mirrorOverdue(l *link) bool {
	return p.w.mix.impatient && l.binds && l.synced > 0 && l.synced < p.count && p.w.now-l.since >= detect.SaveWait
}

// loseMachines tells the members of each verdict on single machines, and of all that their zones have lost before.
func (o *operator) loseMachines(now time.Time) {
	w := o.w
	if !w.mix.impatient || len(o.judge.AgreeOnMachines(now, len(w.operators))) == 0 {
		return
	}
	lost := o.judge.Lost()
	w.log("%s takes %v for lost", o.id, lost.Paths())
	w.count("machine taken for lost")
	o.tellWord(detect.WordFor(&w.ledger.record, o.takesForGone))
}

func (o *operator) takesForGone(id fleet.MachineID) bool {
	lost := o.judge.Lost()
	return slices.Contains(lost.Paths(), id.Place().Path()) || o.machines[id].Silent && lost.Touches(o.w.siteOf(id).Zone)
}
