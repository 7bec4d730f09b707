package mirrored_test

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/mirrored"
)

func TestAStartRefusesAMirrorThatEndsBelowItsFloor(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			k, old := newMachine(t), t.TempDir()
			m := boot(t, k, blank(three), nil, noted)
			require.True(t, counts(m.put(t, 1, "a")))
			require.NoError(t, os.CopyFS(old, os.DirFS(k.dir)))
			require.True(t, counts(m.put(t, 1, "b")))
			state := m.State()
			m.Enter(fleet.Identity{})
			if k.stop(); wentBack {
				k.dir = old
			}
			k.start()

			m.Set = mirrored.New(mirrored.Config{
				Log: m, Volume: m, Dial: k.dial, Floor: state.Log.Last.Index,
				Changed: func() {}, Opened: func() bool { return true }, Prove: func() error { return nil },
			}, self, state, noted)
			require.Equal(t, !wentBack, counts(m.mirrored(t)))
			require.Equal(t, wentBack, m.Status()[0].Lost)
		})
	}
}
