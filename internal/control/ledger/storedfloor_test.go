package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
)

// formerFloor gives the replicas a store, and returns where a former operator's floor would be in it.
func (b *heldBed) formerFloor(t *testing.T) string {
	dir := filepath.Join(b.restartWithStore(t), "~operators", string(b.configs[0].Credentials.Fleet))
	require.NoError(t, os.MkdirAll(dir, 0o700))
	return filepath.Join(dir, "op9.floor")
}

// It fails from before the lost write, so the others must be raised as well as read.
func TestAFloorThatCannotBeReadHidesNoOther(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testAFloorThatCannotBeReadHidesNoOther)
}

func testAFloorThatCannotBeReadHidesNoOther(t *testing.T) {
	b := newHeldBed(t)
	path := b.formerFloor(t)
	require.NoError(t, os.Symlink(path, path))
	b.loseWhatTheStoreHeard()
	b.start(0, 1, 2)
	b.says(0, "the backup store says")
}

// This runs in real time, since a read that hangs in the kernel would stop a bubble's clock.
func TestAFloorThatHangsHidesNoOther(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	path := b.formerFloor(t)
	b.loseWhatTheStoreHeard()
	require.NoError(t, unix.Mkfifo(path, 0o600))
	t.Cleanup(func() { // this ends the reads that wait
		if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_ = f.Close()
		}
	})
	for i := range b.configs {
		b.configs[i].storeTimeout = time.Second
	}
	b.start(0, 1, 2)
	b.says(0, "old copy")
}
