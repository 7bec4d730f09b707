package acceptance

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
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
		h.put(h.members(), "later")
		h.run("backup", "shop")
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
		require.Contains(t, out, "generation 2")
	})
	h.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
		defer cancel()
		_, err := etcd.Put(ctx, "early", "again")
		require.Error(t, err, "its voters renew each other's leases")
	})
	h.await(message.Blocked, 1)
}
