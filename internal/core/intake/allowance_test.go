package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// flood offers each of three members a write every millisecond for a minute, and returns how many the cluster took.
// Every member applies a write 10 ms after it began.
func flood(limits fleet.Limits, bytes int64) (taken int) {
	var members [3]Allowance
	begun := map[time.Duration][]int{}
	for now := time.Hour; now < time.Hour+time.Minute; now += time.Millisecond {
		for _, by := range begun[now-10*time.Millisecond] {
			for i := range members {
				members[i].Applied(bytes, now)
			}
			members[by].End(bytes)
		}
		for i := range members {
			if members[i].Limit(limits); members[i].Wait(false, now) == 0 {
				members[i].Begin(bytes)
				begun[now], taken = append(begun[now], i), taken+1
			}
		}
	}
	return taken
}

func TestThreeMembersShareOneAllowance(t *testing.T) {
	require.Equal(t, 180_000, flood(fleet.Limits{}, 100))
	require.InEpsilon(t, 6000, flood(fleet.Limits{WritesPerSecond: 100}, 100), 0.03)
	require.InDelta(t, 60, flood(fleet.Limits{WritesPerSecond: 1}, 100), 3)
	require.InEpsilon(t, 6000, flood(fleet.Limits{WritesPerSecond: 1000, BytesPerSecond: 100_000}, 1000), 0.03)
	require.InDelta(t, 12, flood(fleet.Limits{BytesPerSecond: 200_000}, 1_000_000), 3, "each write is five seconds' worth")
}

func TestAReleaseGoesAheadOfAFloodButIsLimitedToo(t *testing.T) {
	var a Allowance
	a.Limit(fleet.Limits{WritesPerSecond: 10})
	for _, givesUp := range []bool{false, true} {
		for range 10 {
			require.Zero(t, a.Wait(givesUp, 0))
			a.Applied(1, 0)
		}
		require.Positive(t, a.Wait(givesUp, 0))
	}
	require.Zero(t, a.Wait(true, a.Wait(true, 0)))
}

func TestCatchingUpLeavesLittleDebtAndANewLimitNone(t *testing.T) {
	var a Allowance
	a.Limit(fleet.Limits{WritesPerSecond: 100})
	for range 100_000 {
		a.Applied(1, 0)
	}
	require.Less(t, a.Wait(false, 0), 3*time.Second)
	a.Limit(fleet.Limits{WritesPerSecond: 200})
	require.Zero(t, a.Wait(false, 0))
}
