package acceptance

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/node/volume"
	"requorum/internal/wire/access"
)

// takeFromStore moves a folder away. The result puts its files back among any newer ones.
func (h smallHosts) takeFromStore(folder string) (giveBack func()) {
	away := h.t.TempDir()
	require.NoError(h.t, os.Rename(filepath.Join(h.store, folder), filepath.Join(away, folder)))
	return func() {
		require.NoError(h.t, fs.WalkDir(os.DirFS(away), ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			} else if entry.IsDir() {
				return os.MkdirAll(filepath.Join(h.store, path), 0o700)
			}
			return os.Rename(filepath.Join(away, path), filepath.Join(h.store, path))
		}))
	}
}

func (h smallHosts) shopVolumes() []string {
	volumes, _ := filepath.Glob(filepath.Join(filepath.Dir(h.machines[0]), "*", "volumes", "shop.*")) // the pattern is valid
	return volumes
}

// recordCopies requires each of shop's three volumes to have the record that came with its last lease.
func (h smallHosts) recordCopies(t require.TestingT) (all []*fleet.RecordCopy) {
	for _, dir := range h.shopVolumes() {
		kept, err := volume.ReadRecordCopy(dir)
		require.NoError(t, err)
		require.NotNil(t, kept, dir)
		all = append(all, kept)
	}
	require.Len(t, all, 3)
	return all
}

func TestARebuildOpensNoClusterThatLacksItsArchivedWrites(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.awaitArchived(h.put(h.members(), "early"))
	h.run("backup", "shop")
	h.eventually(func(t *assert.CollectT) { h.recordCopies(t) })
	h.putBackAfter(func() { h.awaitArchived(h.put(h.members(), "original")) })
	h.turnOn(h.machines...)
	h.rebuild()
	h.eventually(func(t *assert.CollectT) {
		require.True(t, report[access.Explanation](t, h.user, "explain", "shop").Record.BehindStore())
	})
	for _, kept := range h.recordCopies(t) {
		require.Less(t, kept.Version, int64(restate.VersionsPerGeneration), "the rebuilt ledger let it serve first")
	}
	h.eventually(func(t *assert.CollectT) {
		h.mustRun(t, "restore", "shop", "--latest", "--accept-data-loss", "--reason", "the original had the clients")
	})
	h.await(message.Healthy, 2)
	h.awaitOnlyKeys(h.members(), "early", "original")
}

// The voters of a fleet's copy run when its ledger is rebuilt. Only the archive shows that the original went on to generation 2.
func TestVotersThatALaterGenerationOutranTakeNoWritesAfterARebuild(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	etcd := h.members()
	h.put(etcd, "early")
	h.run("backup", "shop")
	forgetFloor := h.putBackAfter(func() {
		h.await(message.Healthy, 1)
		h.run("restore", "shop", "--latest", "--accept-data-loss", "--reason", "it is wanted")
		h.await(message.Healthy, 2)
		store, err := backup.Open(t.Context(), h.store)
		require.NoError(t, err)
		defer store.Close()
		later, shop := h.members(), backup.Cluster{Name: "shop", UID: h.shopUID()}
		h.eventually(func(t *assert.CollectT) {
			ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
			defer cancel()
			_, err := later.Put(ctx, "later", "") // a snapshot may have taken the last one in the archive's place
			require.NoError(t, err)
			archived, err := store.ArchivedBeyond(ctx, backup.Holding{Cluster: shop})
			require.NoError(t, err)
			require.GreaterOrEqual(t, archived, fleet.Generation(2))
		})
	})
	forgetFloor()
	h.takeFromStore("shop")
	h.turnOn(h.machines...)
	h.stop[h.operator] = h.serve(h.operator, append([]string{"--installation", "copy"}, smallHostsFlags...)...)
	h.await(message.Healthy, 1)
	h.put(etcd, "in the copy")

	h.stop[h.operator]()
	h.rebuild()
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("explain", "shop")
		require.Contains(t, out, "no volume in reach has that")
	})
	h.eventually(func(t *assert.CollectT) { // a put can fail by chance, but a seal is for good
		sealed := slices.DeleteFunc(h.shopVolumes(), func(dir string) bool {
			m, refusal := volume.Read(dir)
			return refusal != nil || m.SealedThrough < 1
		})
		require.GreaterOrEqual(t, len(sealed), fleet.Majority(3), "its voters renew each other's leases")
	})
	h.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
		defer cancel()
		_, err := etcd.Put(ctx, "early", "again")
		require.Error(t, err)
	})
	h.await(message.Blocked, 1)
}
