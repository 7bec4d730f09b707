package strain

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

var (
	well     = Reading{Sync: ms, Delay: ms / 10}
	slowDisk = Reading{Sync: 100 * ms, Delay: ms / 10}
	starved  = Reading{Sync: ms, Delay: 30 * ms}
	stolen   = Reading{Sync: ms, Delay: ms, Withheld: 60}
)

// bench has nine machines, whose agents and operator have seen a good minute.
type bench struct {
	Panel
	pasts [9]Past
	loads [9]Load
	now   time.Time
}

func newBench() *bench {
	b := &bench{now: time.Unix(0, 0)}
	b.run(time.Minute)
	return b
}

// run gives the first machines those readings, and returns the machines that are slow at the end.
func (b *bench) run(lasting time.Duration, first ...Reading) (slow []int) {
	const every = 250 * ms
	name := func(i int) fleet.MachineID { return fleet.MachineID(fmt.Sprint(i)) }
	for range lasting / every {
		readings := map[fleet.MachineID]Reading{}
		for i, past := range b.pasts {
			r := well
			if i < len(first) {
				r = first[i]
			}
			r.Trouble = past.Trouble(r, b.loads[i])
			readings[name(i)], b.pasts[i] = r, past.After(r, b.loads[i], every)
		}
		b.now = b.now.Add(every)
		b.Judge(readings, b.now)
	}
	for i := range b.pasts {
		if b.Of(name(i)).Slow {
			slow = append(slow, i)
		}
	}
	return slow
}

func TestAMachineIsSlowAfterTwoSecondsAndIsLeftAfterAMinute(t *testing.T) {
	for r, why := range map[Reading]string{
		slowDisk: "its syncs take 100ms, against 1ms on the other machines",
		starved:  "its work waits 30ms for a core, against 100µs on the other machines",
		stolen:   "60% of its CPU time is withheld, against 0% on the other machines",
	} {
		b := newBench()
		require.Empty(t, b.run(time.Second, r))
		require.Equal(t, []int{0}, b.run(time.Second, r))
		require.Equal(t, why, b.Why("0"))
		b.run(50*time.Second, r)
		require.Equal(t, Verdict{Slow: true}, b.Of("0"))
		b.run(5*time.Minute, r)
		require.Equal(t, Verdict{Slow: true, Lasting: true}, b.Of("0"))
		b.run(5 * time.Second)
		require.Equal(t, Verdict{Slow: true}, b.Of("0"), "no member leaves a machine that seems to have recovered")
		require.NotEmpty(t, b.run(longestHold-time.Minute))
		require.Empty(t, b.run(time.Minute))
		require.Empty(t, b.Why("0"))
	}
}

func TestAMachineThatRelapsesIsAvoidedForLonger(t *testing.T) {
	b := newBench()
	for _, hold := range []time.Duration{wellAfter, 2 * wellAfter, 4 * wellAfter} {
		b.run(slowAfter, slowDisk)
		require.NotEmpty(t, b.run(hold-time.Second))
		require.Empty(t, b.run(2*time.Second))
	}
}

func TestBurstsAddUpAndHiccupsDoNot(t *testing.T) {
	bursts, hiccups := newBench(), newBench()
	for range 10 {
		bursts.run(500*ms, starved)
		bursts.run(500 * ms)
		require.Empty(t, hiccups.run(500*ms, starved))
		hiccups.run(3 * time.Second)
	}
	require.True(t, bursts.Of("0").Slow)
}

func TestNoMachineIsSlowIfMostAre(t *testing.T) {
	for _, r := range []Reading{slowDisk, starved, stolen} {
		require.Empty(t, newBench().run(time.Minute, r, r, r, r, r))
	}
	b := newBench()
	require.Len(t, b.run(2*time.Minute, slowDisk, slowDisk, slowDisk), 3)
	require.False(t, b.Of("0").Lasting, "a third of the fleet is not emptied")
}

func TestAMachineThatWasAlwaysSlowerIsLeftAlone(t *testing.T) {
	b := &bench{now: time.Unix(0, 0)}
	require.Empty(t, b.run(time.Minute, slowDisk))
	b.run(20 * time.Second)
	require.Equal(t, []int{0}, b.run(5*time.Second, slowDisk), "it has since been seen to do better")
}

func TestAMachineIsNotSlowForItsOwnLoad(t *testing.T) {
	b := newBench()
	b.loads[0], b.loads[1] = Load{CPU: 90}, Load{Written: 100 << 20}
	require.Empty(t, b.run(5*time.Minute, starved, slowDisk))

	b.run(5 * time.Minute)
	require.Equal(t, []int{1}, b.run(5*time.Second, well, slowDisk), "it has been quick under that load")
}

func TestTheLoadIsOfTheTighterLimit(t *testing.T) {
	const s = time.Second
	require.Equal(t, Load{CPU: 25, Written: 50}, Counters{Cores: 16 * s, Written: 101}.LoadSince(Counters{Written: 1}, 2*s, 200))
	require.Equal(t, Load{CPU: 100}, Counters{Cores: 16 * s, Quota: 2 * s, Written: 101}.LoadSince(Counters{}, 2*s, 200))
}

func TestAMachineThatHasLongBeenCalmGivesItsPlaceToOneThatIsSlow(t *testing.T) {
	b := newBench()
	require.Len(t, b.run(2*time.Minute, slowDisk, slowDisk, slowDisk), fewSlow)
	require.Equal(t, []int{0, 1, 2}, b.run(wellAfter-time.Second, well, well, well, slowDisk), "the budget is spent")
	require.Equal(t, []int{1, 2, 3}, b.run(2*time.Second, well, well, well, slowDisk))
}

func TestAVerdictOutlastsAShortSilence(t *testing.T) {
	b := newBench()
	b.run(slowAfter, starved)
	silentFor := func(d time.Duration) bool {
		b.now = b.now.Add(d)
		b.Judge(map[fleet.MachineID]Reading{"1": well, "2": well}, b.now)
		return b.Of("0").Slow
	}
	require.True(t, silentFor(2*time.Second), "the most starved machines fall silent now and then")
	require.False(t, silentFor(wellAfter))
}
