package strain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

const ms = time.Millisecond

// waitInTurn adds waits of one length, with a rest after each, and returns when they ended.
func waitInTurn(w *Waits, now fleet.Uptime, each, rest, lasting time.Duration) fleet.Uptime {
	for end := now.Add(lasting); now < end; now = now.Add(each + rest) {
		w.Add(now, now.Add(each))
	}
	return now
}

func TestAHiccupIsNoLastingWait(t *testing.T) {
	for offset := time.Duration(0); offset < Slice; offset += 7 * ms {
		var w Waits
		now := waitInTurn(&w, fleet.Uptime(time.Hour+offset), ms, 9*ms, time.Second)
		now = waitInTurn(&w, now, 190*ms, 0, ms)
		require.Equal(t, ms, w.Lasting(now))
		require.Greater(t, w.Worst(now), 10*ms)
		now = waitInTurn(&w, now, 30*ms, 0, 400*ms)
		require.GreaterOrEqual(t, w.Lasting(now), 30*ms)
		now = waitInTurn(&w, now, ms, 9*ms, 400*ms)
		require.Equal(t, ms, w.Typical(now))
		require.Zero(t, w.Worst(now.Add(slicesKept*Slice)))
	}
}

func TestRareWaitsCountAsWell(t *testing.T) {
	var w Waits
	now := waitInTurn(&w, fleet.Uptime(time.Hour), 20*ms, 280*ms, 900*ms)
	require.Zero(t, w.Lasting(now), "three are too few")
	require.Equal(t, 20*ms, w.Typical(now))
	require.Equal(t, 20*ms, w.Lasting(waitInTurn(&w, now, 20*ms, 0, ms)))
}

func TestOnlyARealChangeIsNews(t *testing.T) {
	idle := Reading{Sync: ms / 2, Delay: ms / 10, CPU: 3, Disk: 1}
	require.False(t, Reading{Sync: ms, Delay: ms, CPU: 12, Withheld: 2}.Differs(idle))
	require.False(t, Reading{Sync: 140 * ms}.Differs(Reading{Sync: 100 * ms}))
	for _, r := range []Reading{{Sync: 2 * ms}, {}, {Sync: ms, Delay: 2 * ms}, {Sync: ms, Withheld: 10}, {Sync: ms, CPU: 13}, {Sync: ms, Disk: 50}} {
		require.True(t, r.Differs(idle), "%+v", r)
		require.True(t, idle.Differs(r), "%+v", r)
	}
}

func TestSharesAreOfTheTighterLimit(t *testing.T) {
	const s = time.Second
	require.Equal(t, Reading{Withheld: 60, CPU: 25, Disk: 50}, Counters{Cores: 9 * s, Busy: 2 * s, Stolen: 4800 * ms, Disk: s}.Since(Counters{Cores: s}, 2*s))
	require.Equal(t, Reading{Withheld: 75, CPU: 100}, Counters{Cores: 8 * s, Busy: s, Quota: s / 2, Used: s, Throttled: 3 * s}.Since(Counters{}, 2*s))
	require.Zero(t, Counters{}.Since(Counters{Cores: s, Busy: s, Disk: s}, s), "counters that went back")
}
