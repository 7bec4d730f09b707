package strain

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestOnlyTheWorstMachinesAreUnsteadyAndOnlyForAWhile(t *testing.T) {
	var s Steadiness
	now := time.Unix(0, 0)
	unsteadyAfter := func(d time.Duration, usual Reading, first ...Reading) (found []int) {
		readings := map[fleet.MachineID]Reading{}
		for i, r := range append(first, slices.Repeat([]Reading{usual}, 8-len(first))...) {
			readings[fleet.MachineID(fmt.Sprint(i))] = r
		}
		for range d / reportEvery {
			now = now.Add(reportEvery)
			s.See(readings, now)
		}
		for i := range 8 {
			if s.Unsteady(fleet.MachineID(fmt.Sprint(i))) {
				found = append(found, i)
			}
		}
		return found
	}
	require.Empty(t, unsteadyAfter(time.Minute, Reading{Sync: ms / 4}, Reading{Sync: ms, Withheld: 5}), "no write would notice that")
	require.Equal(t, []int{0, 1}, unsteadyAfter(5*time.Second, Reading{Sync: ms / 4}, Reading{Withheld: 60}, Reading{Delay: 20 * ms}))
	require.Empty(t, unsteadyAfter(time.Minute, Reading{Sync: ms / 4}))
	require.Equal(t, []int{0, 2}, unsteadyAfter(time.Minute, Reading{Withheld: 30}, Reading{Withheld: 70}, Reading{Withheld: 50}, Reading{Withheld: 60}))
}

// The hosts are those of starved_test.go, so the figures are only as good as its guesses.
func TestWorkThatAvoidsUnsteadyHostsMeetsFarFewerOfTheWorstMoments(t *testing.T) {
	const ahead = 30 * time.Second
	var s Steadiness
	var all []*host
	for n := range hosts {
		all = append(all, newHost(n))
	}
	now, steady := time.Unix(0, 0), make([]bool, hosts)
	var moments, worst, steadyMoments, steadyWorst int
	for step := range 8 * time.Minute / reportEvery {
		readings := map[fleet.MachineID]Reading{}
		for n, h := range all {
			id := fleet.MachineID(fmt.Sprint(n))
			if step%(ahead/reportEvery) == 0 {
				steady[n] = step > 0 && !s.Unsteady(id)
			}
			h.pass(reportEvery)
			readings[id] = h.reading()
			bad := h.withheld() > 0.6
			moments, worst = moments+1, worst+oneIf(bad)
			steadyMoments, steadyWorst = steadyMoments+oneIf(steady[n]), steadyWorst+oneIf(steady[n] && bad)
		}
		now = now.Add(reportEvery)
		s.See(readings, now)
	}
	anywhere, chosen := float64(worst)/float64(moments), float64(steadyWorst)/float64(steadyMoments)
	t.Logf("a host loses over 60%% for %.1f%% of the time, and one that was steady for %.1f%%", 100*anywhere, 100*chosen)
	require.Less(t, 3*chosen, anywhere)
	require.Greater(t, 2*steadyMoments, moments, "most hosts stay in use")
}
