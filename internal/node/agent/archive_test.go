package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// archiving returns a cluster whose log is archived every second.
func archiving(t *testing.T, w *world) (*tenant, *backup.Store) {
	m := w.newMachine()
	m.ArchiveEvery = time.Second
	m.restartAgent("")
	c := m.create("shop")
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	require.NoError(t, store.Mark(t.Context()))
	return c, store
}

func TestAStoreThatWasEmptiedIsFilledAgain(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	revision := c.state().Revision
	restorable := func() bool {
		history, err := store.History(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, nil)
		return err == nil && len(history) > 0 && history[0].Reaches().Revision >= revision
	}
	w.eventually("it is archived", restorable)
	require.NoError(t, os.Rename(filepath.Join(c.BackupURL, "~log"), filepath.Join(w.dir, "removed")))
	w.eventually("it is archived again", restorable)
}

func TestTheLossOfOneLaterSegmentIsReported(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, store := archiving(t, w)
	c.ArchiveEvery = 50 * time.Millisecond
	c.restartAgent("")
	cluster := backup.Cluster{Name: "shop", UID: c.id.UID}
	var files []string
	w.eventually("three segments are archived", func() bool {
		c.write(1)
		segments, _ := store.Segments(t.Context(), cluster)
		return len(segments) >= 3
	})
	require.NoError(t, filepath.WalkDir(filepath.Join(c.BackupURL, "~log"), func(path string, d os.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files = append(files, path)
		}
		return err
	}))
	require.NoError(t, os.Remove(files[1]))
	w.eventually("the gap is reported", func() bool { return w.operators[0].hint(c.id.Volume).ArchiveGap })
}

func TestWhatRetentionRemovedIsNotArchivedAgain(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, store := archiving(t, w)
	cluster := backup.Cluster{Name: "shop", UID: c.id.UID}
	var segments []backup.Segment
	archived := func() bool {
		segments, _ = store.Segments(t.Context(), cluster)
		return len(segments) > 0
	}
	w.eventually("it is archived", archived)
	w.eventually("a snapshot takes the archive's place", func() bool {
		_, err := call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id, Keep: 1})
		return err == nil && !archived()
	})
	time.Sleep(7 * c.ArchiveEvery) // for the agent to see that its first segment has gone
	c.write(1)
	w.eventually("it is archived again", archived)
	require.NotZero(t, segments[0].After)
}

func TestABulkWritersLogIsArchivedWithoutWaitingForTheClock(t *testing.T) {
	w := newWorld(t)
	c, store := archiving(t, w)
	c.ArchiveEvery = time.Hour
	c.restartAgent("")
	reached := func() fleet.Revision {
		history, err := store.History(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, nil)
		if err != nil || len(history) == 0 {
			return 0
		}
		return history[0].Reaches().Revision
	}
	time.Sleep(5 * time.Second) // for the first round, which an agent does not put off
	first, client := c.state().Revision, c.client()
	defer client.Close()
	w.eventually("some later megabytes are archived", func() bool {
		_, _ = client.Put(t.Context(), "bulk", strings.Repeat("x", 200_000)) // or the next one succeeds
		return reached() > first
	})
}
