package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABacklogThatIsReadInPartsHasEachEntryOnce(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("key", 20, 8<<10)
	n.stop()
	log := n.read().Log
	committed, _ := log.At(log.Last.Index - 2)
	whole, err := ReadExcerpt(n.dir, log.Base, committed, 1<<30)
	require.NoError(t, err)

	part, err := ReadExcerpt(n.dir, log.Base, committed, 20<<10)
	require.NoError(t, err)
	entries := part.Entries
	require.Less(t, len(entries), len(whole.Entries))
	for part.Last != committed {
		last := part.Last
		part, err = part.Next(20 << 10)
		require.NoError(t, err)
		require.Equal(t, last, part.After)
		require.NotEmpty(t, part.Entries)
		entries = append(entries, part.Entries...)
	}
	require.Equal(t, whole.Entries, entries)
}
