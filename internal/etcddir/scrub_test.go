package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleet"
)

func TestAScrubFindsTheOldPagesThatAReadPassesOver(t *testing.T) {
	n := alone(t, "a")
	n.put("old/", 1, 100)
	n.put("new/", 200, 1000)
	n.stop()
	require.NoError(t, Scrub(n.dir))

	const pageBytes = 4096
	for name, spoil := range map[string]func(b []byte, key int){
		"a page of zeroes":   func(b []byte, key int) { clear(b[key/pageBytes*pageBytes:][:pageBytes]) },
		"a key's own length": func(b []byte, key int) { b[key-1] = 0xff },
		"a revision":         func(b []byte, key int) { b[key-12] ^= 0x40 },
	} {
		dir := clone(t, n.dir)
		edit(t, DatabasePath(dir), func(b []byte) []byte {
			for _, at := range occurrences(b, "old/") {
				spoil(b, at)
			}
			return b
		})
		_, err := Read(dir)
		require.NoError(t, err, name)
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(Scrub(dir)), name)
	}
}
