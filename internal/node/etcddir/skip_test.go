package etcddir

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

func TestABadRecordThatIsNotNeededCostsNoLaterEntry(t *testing.T) {
	t.Parallel()
	dir := synthetic(t, 1, func(w *script) {
		for i := range uint64(12) {
			w.save(1, i, w.entries(1, i+1, 1, 3)...)
		}
	})
	writeDatabase(t, walfile.Locate(dir).DB(), 1, 6)
	at := offsets(t, dir, 0)
	// Each save is an entry and a hard state.
	saved := func(i int) int { return len(at) - 1 - 2*(12-i+1) }
	survives := func(position int64) {
		toggle := func(b []byte) []byte { b[position] ^= 1; return b }
		edit(t, segmentPaths(t, dir)[0], toggle)
		defer edit(t, segmentPaths(t, dir)[0], toggle)
		c, err := read(dir)
		name := fmt.Sprint("byte ", position, ": ", err)
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(err), name)
		require.EqualValues(t, 12, c.disk.Log.Last.Index, name)
		unapplied := 0
		require.NoError(t, c.dir.Entries(walfile.After(c.disk.Log, c.disk.Applied), func(_ walfile.Entry, _ []byte) error { unapplied++; return nil }), name)
		require.Equal(t, 6, unapplied, name)
	}
	for _, within := range []int64{0, walfile.WordBytes, walfile.WordBytes + 3, walfile.WordBytes + 12} { // its length, head, checksum and data
		survives(at[saved(3)] + within)
	}
	survives(at[saved(9)+1] + walfile.WordBytes + 11)
}
