package acceptance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

func TestALostSiteUndoesNoDeletionThatStillWaits(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.run("backup", "shop")
	h.stop[h.machines[0]]()
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	store, err := backup.Open(t.Context(), h.store)
	require.NoError(t, err)
	defer store.Close()
	h.eventually(func(t *assert.CollectT) {
		left, err := store.Remains(h.t.Context(), "shop")
		require.NoError(t, err)
		require.Len(t, left, 1)
		require.False(t, left[0].Survives())
	})
	h.await(message.Deleting, 1)
}
