package acceptance

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/sums"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func TestOneCommandRestoresALostSite(t *testing.T) {
	t.Parallel()
	site := "lease: 2s\nbackups: {url: 'file://" + t.TempDir() + "?key=" + newKeyFile(t) + "', every: 720h}\n"
	lost := up(t, site+"clusters: [{name: shop, priority: 7}, {name: bank}, {name: gone}]")
	lost.put(lost.etcd(), "in the snapshot")
	lost.run("backup", "shop")
	lost.run("delete", "gone", "--destroy-data")
	u := up(t, site+"clusters: []")
	restoreAll := []string{"restore", "--all", "--latest", "--accept-data-loss", "--reason", "the site burnt"}

	client := lost.etcd()
	out, err := u.try(restoreAll...)
	require.ErrorContains(t, err, "exit status 3", "the fleet runs, though it takes no write")
	require.Contains(t, out, "--confirm-stopped")
	require.Empty(t, report[[]struct{ Name string }](t, u, "list"))
	restoreAll = append(restoreAll, "--confirm-stopped")

	reached := lost.put(client, "only in the archive")
	lost.awaitArchived(reached)
	want, _ := lost.contents("shop")
	lost.run("down")
	states := func() map[fleet.ClusterName][]api.StoredState {
		found := map[fleet.ClusterName][]api.StoredState{}
		for _, c := range report[[]api.Stored](t, u, "backups", "--all") {
			found[c.Name] = append(found[c.Name], c.State)
			if c.Name == "shop" && c.State != api.StoredLive {
				require.GreaterOrEqual(t, int64(c.NewestRevision), reached)
			}
		}
		return found
	}
	require.Equal(t, map[fleet.ClusterName][]api.StoredState{"shop": {api.StoredMissing}, "bank": {api.StoredMissing}, "gone": {api.StoredDeleted}}, states())

	done := report[[]struct{ Cluster string }](t, u, restoreAll...)
	require.Equal(t, []struct{ Cluster string }{{"shop"}, {"bank"}}, done)
	got, _ := u.contentsNow("shop")
	require.Equal(t, want, got)
	heir := report[access.Explanation](t, u, "explain", "shop").Record
	require.Equal(t, 7, heir.Spec.Priority)
	require.True(t, heir.WasInherited())
	require.Len(t, report[[]fleet.Override](t, u, "overrides"), 2)
	require.ElementsMatch(t, []api.StoredState{api.StoredLive, api.StoredNamesake}, states()["shop"])
	require.Empty(t, report[[]struct{ Cluster string }](t, u, restoreAll...))
}

func TestAFleetFindsByItselfABackupThatCannotBeRestored(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 25000)
	h.create()
	client := h.members()
	h.put(client, "in the snapshot")
	h.run("backup", "shop")
	_, err := client.Compact(t.Context(), h.put(client, "in the snapshot"))
	require.NoError(t, err)
	last := h.put(client, "in the archive")
	h.eventually(func(t *assert.CollectT) {
		require.Equal(t, last, report[struct{ Revision int64 }](t, h.user, "backups", "shop", "--verify").Revision)
	})

	snapshots, err := filepath.Glob(filepath.Join(h.store, "shop", "*", "*.db"))
	require.NoError(t, err)
	content, err := os.ReadFile(snapshots[0])
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(snapshots[0], content, 0o600))
	segments, err := filepath.Glob(filepath.Join(h.store, "~log", "shop", "*", "*.gz"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(segments[0], []byte("or the log alone would do"), 0o600))
	h.stop[h.operator]()
	h.stop[h.operator] = h.serve(h.operator, "--backup-every", "720h", "--backup-verify-every", "1s")
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("status") // it fails until the operator works
		require.Contains(t, out, "A TRIAL RESTORE FAILED for shop")
	})

	h.run("backup", "shop")
	h.eventually(func(t *assert.CollectT) { require.Empty(t, report[api.Status](t, h.user, "status").Unrestorable) })
}

// The snapshot has every checksum right, and one value wrong.
func TestATrialComparesARestoreWithTheRunningCluster(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, "backups: {url: 'file://"+store+"', every: 720h}\nclusters: [{name: shop}]")
	u.put(u.etcd(), "first")
	u.run("backup", "shop")
	snapshots, err := filepath.Glob(filepath.Join(store, "shop", "*", "*.db"))
	require.NoError(t, err)
	content, err := os.ReadFile(snapshots[0])
	require.NoError(t, err)
	wrong := filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.WriteFile(wrong, bytes.ReplaceAll(content[:len(content)-sha256.Size], []byte("value"), []byte("wrong")), 0o600))
	require.NoError(t, sums.Resum(wrong))
	content, err = os.ReadFile(wrong)
	require.NoError(t, err)
	sum := sha256.Sum256(content)
	require.NoError(t, os.WriteFile(wrong, append(content, sum[:]...), 0o600))
	backups, err := backup.Open(t.Context(), store)
	require.NoError(t, err)
	defer backups.Close()
	_, err = backups.Put(t.Context(), backup.Cluster{Name: "shop", UID: fleet.ClusterUID(filepath.Base(filepath.Dir(snapshots[0])))}, wrong, 0)
	require.NoError(t, err)

	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("backups", "shop", "--verify")
		require.Error(t, err)
		require.Contains(t, out, "differs from the running cluster")
	})
}
