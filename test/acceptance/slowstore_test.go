package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// storedIn is an unmirrored shop that is backed up only by hand.
func storedIn(store string, keep int) string {
	return fmt.Sprintf("lease: 2s\nmirror: none\ntopology: {machinesPerRack: 3}\nrebalance: false\nbackups: {url: 'file://%s', every: 720h, keep: %d}\nclusters: [{name: shop}]", store, keep)
}

// snapshotRecords returns the paths of shop's, the oldest first.
func (u user) snapshotRecords(store string) []string {
	records, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.v1.json"))
	require.NoError(u.t, err)
	require.NotEmpty(u.t, records)
	return records
}

// slowToRead makes each reader of a file wait, by giving it a pipe of its own.
func slowToRead(t *testing.T, path string, delay time.Duration) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	next := filepath.Join(t.TempDir(), "pipe")
	renew := func() bool { return syscall.Mkfifo(next, 0o600) == nil && os.Rename(next, path) == nil }
	require.True(t, renew())
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if pipe, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil { // it has a reader
				assert.True(t, renew())
				time.AfterFunc(delay, func() { _, _ = pipe.Write(content); _ = pipe.Close() }) // the reader may have gone
			}
		}
	}()
}

type weighedPlan struct {
	Block            fleet.Block
	ArchivedRevision int64
}

func (u user) awaitArchived(revision int64) {
	u.eventually(func(t *assert.CollectT) {
		require.GreaterOrEqual(t, report[struct{ NewestRevision int64 }](t, u, "backups", "shop").NewestRevision, revision)
	})
}

func TestAPlanOffersTheBackupOfAStoreThatIsSlow(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, storedIn(store, 2))
	backedUp := u.put(u.etcd(), "first")
	u.run("backup", "shop")
	last := u.put(u.etcd(), "later")
	u.awaitArchived(last)
	for _, record := range u.snapshotRecords(store) {
		slowToRead(t, record, 6*time.Second)
	}
	u.loseEveryVolume()
	u.eventually(func(t *assert.CollectT) {
		plan := report[weighedPlan](t, u, "plan", "shop")
		require.GreaterOrEqual(t, int64(plan.Block.GuaranteedRevision), backedUp)
		require.Equal(t, last, max(plan.ArchivedRevision, int64(plan.Block.GuaranteedRevision)))
	})
	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("override", "shop", "--plan", u.blockedPlan().ID, "--accept-data-loss", "--confirm-stopped", "--reason", "the volumes are gone")
		require.NoError(t, err, out)
	})
	u.await(message.Healthy, 2)
	got, _ := u.contents("shop")
	require.Contains(t, got, "first")
}

func TestAPlanCountsTheArchiveAsLostAfterARebuildOfTheLedger(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 21000)
	h.create()
	etcd := h.members()
	backedUp := h.put(etcd, "first")
	h.run("backup", "shop")
	h.put(etcd, "second")
	last := h.put(etcd, "third")
	h.awaitArchived(last)
	h.savedRows()
	for _, stop := range h.stop {
		stop()
	}

	h.rebuild()
	h.eventually(func(t *assert.CollectT) {
		plan := report[weighedPlan](t, h.user, "plan", "shop")
		require.EqualValues(t, backedUp, plan.Block.GuaranteedRevision)
		require.Equal(t, last, plan.ArchivedRevision)
	})
	h.eventually(func(t *assert.CollectT) {
		for _, args := range [][]string{{"plan", "shop"}, {"plan", "--blocked"}} {
			out, _ := h.try(args...) // a failure lacks the words too
			require.Contains(t, out, fmt.Sprintf("at least %d revisions", last-backedUp))
		}
	})
}
