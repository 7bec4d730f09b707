package acceptance

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func TestAClusterThatServedInALaterOnesPlaceTakesNoWrites(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	etcd := h.members()
	h.put(etcd, "early")
	forgetTheLater, forgetLaterEntries := h.saveCopy(filepath.Join(h.store, "shop")), h.noteArchive()
	var path string
	h.putBackAfter(func() {
		h.deleteShop()
		h.create()
		records := h.journalEntries(h.shopUID(), "record")
		require.NotEmpty(t, records)
		path = records[len(records)-1]
	})
	later, err := os.ReadFile(path)
	require.NoError(t, err)
	forgetTheLater()
	forgetLaterEntries()
	h.turnOn(h.machines...)
	h.rebuild()
	h.await(message.Healthy, 1)
	h.run("backup", "shop")

	h.stop[h.operator]()
	require.NoError(t, os.WriteFile(path, later, 0o600))
	h.rebuild()
	h.eventually(func(t *assert.CollectT) {
		out, _ := h.try("explain", "shop")
		require.Contains(t, out, "a later one of its name was made")
	})
	h.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Second)
		defer cancel()
		_, err := etcd.Put(ctx, "early", "again")
		require.Error(t, err, "its voters renew each other's leases")
	})
	h.await(message.Blocked, 1)
	h.keepShop()
	h.await(message.Healthy, 2)
	h.awaitOnlyKeys(h.members(), "early")
}
