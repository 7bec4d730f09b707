package ledger

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
	"requorum/internal/node/etcddir"
)

func TestAReplicaWithAZeroedPageIsReplaced(t *testing.T) {
	bubble.Parallel(t, testAReplicaWithAZeroedPageIsReplaced)
}

func testAReplicaWithAZeroedPageIsReplaced(t *testing.T) {
	b := running(t, 3)
	for i := range 40 { // so that the page is neither the first nor the last
		if b.put(0, fmt.Sprint("filler", i)); i == 20 {
			b.putMarked()
		}
	}
	b.holds("filler39")
	before := b.member(2)
	b.stop(2)
	path := etcddir.DatabasePath(directory(b.configs[2].Dir).data())
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	// Freed pages may have the record too, so each one that does is zeroed.
	record, size := []byte(`"priority":71717`), os.Getpagesize()
	require.True(t, bytes.Contains(text, record))
	for at := bytes.Index(text, record); at >= 0; at = bytes.Index(text, record) {
		clear(text[at/size*size:][:size])
	}
	require.NoError(t, os.WriteFile(path, text, 0o600))
	b.start(2)
	b.whole()
	require.Greater(t, b.member(2), before)
	b.holdsMarked()
}

func TestAFullDiskIsNamedWithWhatItNeeds(t *testing.T) {
	r := &replica{dir: "/proc"} // a file system that never has a free block
	require.ErrorContains(t, r.writable(), "its disk is full: /proc has 0 MiB free, and needs ")
}
