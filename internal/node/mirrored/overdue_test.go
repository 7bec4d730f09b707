package mirrored_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

func TestAMirrorThatIsOverdueIsStillWaitedForUntilItIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		m := boot(t, k, blank(three), nil, noted)
		require.NoError(t, m.Aligned(t.Context()))
		k.stop()
		time.Sleep(time.Minute)
		require.False(t, m.Status()[0].Overdue, "nothing waits for it")

		done := m.put(t, 1, "a")
		time.Sleep(detect.SaveWait - time.Millisecond)
		require.False(t, m.Status()[0].Overdue)
		time.Sleep(2 * time.Millisecond)
		require.True(t, m.Status()[0].Overdue)
		require.False(t, counts(done))
		m.Note(self, fleet.MirrorNotes{Released: []fleet.MirrorID{"m"}})
		require.True(t, counts(done))
	})
}

func TestAKeeperThatIsAlwaysSlowIsOverdueOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		k.slow = 2 * detect.SaveWait
		m := boot(t, k, blank(three), nil, noted)
		require.NoError(t, m.Aligned(t.Context()))
		for i := range 5 {
			done := m.put(t, 1, "a")
			time.Sleep(k.slow - time.Millisecond)
			require.Equal(t, i == 0, m.Status()[0].Overdue, "save %d", i)
			require.True(t, counts(done))
			require.False(t, m.Status()[0].Overdue)
		}
	})
}

func TestAMirrorIsNotOverdueWhileTheMembersOwnDiskIsAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newMachine(t)
		k.slow = 3 * detect.SaveWait
		m := boot(t, k, blank(three), nil, noted)
		require.NoError(t, m.Aligned(t.Context()))
		save := mirror.Save{Hard: m.State().Hard, After: first, Entries: []mirror.Entry{{Term: 1}}}
		go m.Save(save, func() error { time.Sleep(2 * detect.SaveWait); return nil }) //nolint:errcheck // only its waits matter
		for range k.slow / detect.StopwatchEvery {
			time.Sleep(detect.StopwatchEvery)
			require.False(t, m.Status()[0].Overdue)
		}
	})
}
