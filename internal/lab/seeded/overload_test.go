package seeded

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// overload starves each of some members for up to so long at a time, and lets it run for a few seconds in between.
func (w *ward) overload(length, longest time.Duration, members ...*process) {
	for _, p := range members {
		for at := w.between(0, time.Second); at < length; {
			starved := w.between(time.Second, longest)
			w.after(nil, at, func() { p.starve(starved) })
			at += starved + w.between(3*time.Second, 5*time.Second)
		}
	}
}

// servesAgain ends the run once a write is answered.
func (w *ward) servesAgain() {
	answered := false
	w.within(healWithin, "it answers a write", func() bool {
		for _, p := range filter(w.processes, func(p *process) bool { return p.awake() && p.node != nil && p.leads() }) {
			w.askOnce(p, true, func() { answered = true })
		}
		return answered
	}, w.done)
}

func TestOverloadAmidTheOtherFaults(t *testing.T) {
	sum := runSeeds(withOverload, *first, *seeds/20)
	sum.check(t, withOverload)
	for _, f := range overloads {
		require.Positive(t, sum.counts["fault "+f.name], f.name)
	}
	require.Positive(t, sum.counts["waited for headroom"])
	require.Greater(t, sum.counts["recovery without loss"], sum.runs/4)
	require.Greater(t, sum.counts["ended whole"], sum.runs*9/10)
}

func TestOverloadAloneClosesNothingAndRestartsNobody(t *testing.T) {
	const length, longest = 40 * time.Second, 6 * time.Second
	for name, victims := range map[string]func(*ward) []*process{
		"the leader": func(w *ward) []*process { return []*process{w.leader} },
		"all":        func(w *ward) []*process { return w.processes },
		"one of a bare majority": func(w *ward) []*process {
			spare := filter(w.processes, func(p *process) bool { return p != w.leader })[:len(w.processes)/2]
			for _, m := range w.machines { // so that nothing takes their place
				if m != w.leader.machine && len(filter(w.processes, func(p *process) bool { return p.machine == m })) == 0 {
					w.upkeep.drained[m.host]++
				}
			}
			for _, p := range spare {
				p.machine.powerOff()
			}
			return []*process{w.leader}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for s := *first; s < *first+*healSeeds; s++ {
				assertHealed(t, s, treat(s, nil, func(w *ward) {
					w.overload(length, longest, victims(w)...)
					w.after(nil, length+longest, func() {
						w.expect(w.since("restart") == 0, "a busy member was restarted")
						w.servesAgain()
					})
				}))
			}
		})
	}
}

func TestMembersThatSpinAreStillReplaced(t *testing.T) {
	for s := *first; s < *first+*healSeeds; s++ {
		result := treat(s, nil, func(w *ward) {
			spinning := w.processes[:1]
			if s%2 == 0 {
				spinning = w.processes[:fleet.Majority(len(w.processes))]
			}
			for _, p := range spinning {
				p.starve(forEver)
			}
			w.within(time.Minute, "they have ended, and it is whole", func() bool {
				return w.whole() && len(filter(w.processes, (*process).busy)) == 0 && len(filter(w.processes, func(p *process) bool { return p.starvedSince != 0 })) == 0
			}, w.servesAgain)
		})
		require.Nil(t, result.Breach, "seed %d: %v", s, result.Breach)
		require.Equal(t, 1, result.Counts["ended healed"], "seed %d", s)
	}
}
