package member

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestNoFlippedBitInTheNotesLengthensALeaseOrBarsTheMember(t *testing.T) {
	dir, id := t.TempDir(), fleet.Identity{UID: "u", Volume: "a.1", Member: fleet.NewMemberID(1, 1)}
	n, err := readNotes(dir, id)
	require.NoError(t, err)
	n.ruling = 2
	n.opened.Store(int64(time.Minute))
	n.write()
	sound, err := os.ReadFile(n.path)
	require.NoError(t, err)
	for bit := range 8 * len(sound) {
		bad := slices.Clone(sound)
		bad[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, errors.Join(os.Remove(n.path), os.WriteFile(n.path, bad, 0o600)))
		read, err := readNotes(dir, id)
		require.NoError(t, err, "%s", bad)
		require.Contains(t, []time.Duration{0, time.Minute}, read.lease(), "%s", bad)
		require.False(t, read.barred(), "%s", bad)
	}
}
