package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
)

func TestAZoneThatKeepsStallingIsTakenForDeadOnlyTwice(t *testing.T) {
	f := newBeating(3, 1, 4)
	for range 2 {
		require.Contains(t, f.stall(200*time.Millisecond, "z0"), "zone/z0")
		f.pass(Timeout)
	}
	for _, stall := range []time.Duration{500, 200, 350, 500} {
		f.pass(2 * Timeout)
		f.stopped = named("z0")
		for range stall {
			fallen, _ := f.pass(time.Millisecond)
			require.Empty(t, fallen)
			require.Empty(t, f.judges[1].Lost())
		}
		f.stopped = named()
	}
	f.pass(2 * Timeout)
	f.requireFastVerdict(t, "zone/z2", "z2r")
	f.stopped = named()
	f.pass(2 * Timeout)

	f.stopped = named("z0")
	fallen, took := f.pass(Timeout)
	require.Contains(t, fallen, "zone/z0")
	require.InDelta(t, stalledPatience, took, float64(BeatEvery))
}

func TestPatienceIsOnlyForRecentStallsAndNotForOutages(t *testing.T) {
	slow.Test(t)
	for silence, rest := range map[time.Duration]time.Duration{300 * time.Millisecond: stalledFor, 3 * Timeout: 3 * Timeout} {
		f := newBeating(3, 1, 3)
		pass := func(d time.Duration) {
			for end := f.now.Add(d); f.now.Before(end); {
				f.pass(end.Sub(f.now))
			}
		}
		for range 2 {
			f.stopped = named("z0")
			pass(silence)
			f.stopped = named()
			pass(Timeout)
		}
		pass(rest)
		f.requireFastVerdict(t, "zone/z0", "z0")
	}
}
