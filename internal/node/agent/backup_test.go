package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestABackupTakenUnderLoadRestores(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	w.eventually("it is serving", func() bool { return w.operators[0].hint(c.id.Volume).Serving })
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	before, stop := len(c.written), c.load()
	var taken fleet.Backup
	for range 3 {
		taken = must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id, Keep: 2})
	}
	stop()
	require.Greater(t, int(taken.Revision), before)
	kept, err := store.List(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID})
	require.NoError(t, err)
	require.Len(t, kept, 2)
	require.Equal(t, taken, kept[0])

	restored := w.newMachine().attach("shop")
	restored.id, restored.written = identity("shop", 1, 2), c.written[:before]
	req := restored.firstRewrite()
	req.Origin.Backup, req.Origin.MinRevision = &kept[1], 1e9
	require.NoError(t, os.Truncate(filepath.Join(c.BackupURL, kept[1].Key), kept[1].Bytes-1))
	_, err = call(restored.machine, api.Rewrite, req)
	refused(t, fleet.Damaged, err)

	req.Origin.Backup = &taken
	restored.resume(req)
	require.GreaterOrEqual(t, restored.state().Revision, req.Origin.MinRevision)
	require.Equal(t, taken.Bytes+kept[1].Bytes-1, must(restored.machine, api.GetInventory, rpc.None{}).BackupBytesRead)
	require.Zero(t, must(c.machine, api.GetInventory, rpc.None{}).BackupBytesRead)
}

func TestASnapshotHasTheTimeThatItShows(t *testing.T) {
	w := newWorld(t)
	m := w.newMachine()
	m.restartAgent("dawdle at backup: copied")
	c := m.create("shop")
	w.eventually("it is serving", func() bool { return w.operators[0].hint(c.id.Volume).Serving })
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	asked := time.Now()
	taken := must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	require.WithinRange(t, taken.At, asked, time.Now().Add(-time.Second), "it lacks the writes since the copy began")
}

func TestAGenerationThatHasNotOpenedIsNotBackedUp(t *testing.T) {
	w := newWorld(t)
	w.eachOperator(func(o *operator) { o.shut = true })
	c := w.newMachine().attach("shop")
	must(c.machine, api.Rewrite, c.firstRewrite())
	must(c.machine, api.Run, c.permit())
	_, err := call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	refused(t, fleet.Behind, err)
}

func TestAnUploadThatOutlastsItsClusterPrunesNothing(t *testing.T) {
	w := newWorld(t)
	m := w.newMachine()
	m.restartAgent("wait at backup: stored")
	c := m.create("shop")
	w.eventually("it is serving", func() bool { return w.operators[0].hint(c.id.Volume).Serving })
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	named := must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id, Keep: 1})

	client := c.client()
	defer client.Close()
	w.eventually("it takes a write", func() bool {
		_, err := client.Put(t.Context(), "later", "x")
		return err == nil
	})
	require.NoError(t, syscall.Mkfifo(m.turnstile(), 0o600))
	uploaded := make(chan error, 1)
	go func() {
		_, err := call(m, api.TakeBackup, api.BackupRequest{Identity: c.id, Keep: 1})
		uploaded <- err
	}()
	var turnstile *os.File
	w.eventually("the upload is at its end", func() bool {
		turnstile, err = os.OpenFile(m.turnstile(), os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	c.seal()
	require.NoError(t, turnstile.Close())
	require.NoError(t, <-uploaded)
	require.FileExists(t, filepath.Join(c.BackupURL, named.Key))
}

func TestASealedVolumesSnapshotHasTheTimeThatItsHistoryEnded(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	c.seal()
	ended := time.Now().Add(-time.Minute)
	must(c.machine, api.StoreSealed, api.StoreSealedRequest{Identity: c.id, At: ended})
	stored, err := store.List(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID})
	require.NoError(t, err)
	require.Len(t, stored, 1)
	require.WithinDuration(t, ended, stored[0].At, 0, "a restore to any later time would give this history")
}

func TestALargeDatabaseIsBackedUpWithNoCopyOnItsMachine(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c := w.newMachine().create("shop")
	w.eventually("it is serving", func() bool { return w.operators[0].hint(c.id.Volume).Serving })
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	client := c.client()
	for range 70 {
		w.eventually("it takes a put", func() bool {
			_, err := client.Put(t.Context(), "large", strings.Repeat("x", 1<<20))
			return err == nil
		})
	}
	w.eventually("it is large", func() bool { return backup.IsLarge(w.operators[0].hint(c.id.Volume).Bytes) })
	allowNoCopy := func() { require.NoError(t, os.Mkdir(filepath.Join(c.Machine.State(), "spool"), 0o700)) }
	allowNoCopy()
	taken := must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	applied, revision, err := etcddir.ReadSnapshot(filepath.Join(c.BackupURL, taken.Key))
	require.NoError(t, err)
	require.Equal(t, []any{applied, revision}, []any{taken.Applied, taken.Revision})

	allowNoCopy()
	time.AfterFunc(500*time.Millisecond, func() { c.signal(syscall.SIGKILL) })
	_, err = call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id, BytesPerSecond: 5e6})
	require.Error(t, err)
	kept, err := store.List(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID})
	require.NoError(t, err)
	require.Equal(t, []fleet.Backup{taken}, kept, "one that was cut short is no backup")
}
