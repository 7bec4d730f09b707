package acceptance

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func TestAWaitingDeletionOutlivesTheLedgerThoughTheStoreWasDown(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	h.savedRows()
	// A pause keeps the deletion waiting, with every volume as it was.
	h.run("pause", "shop", "--reason", "it is looked into", "--for", "1h")
	require.NoError(t, os.Rename(h.store, h.store+".away"))
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.eventually(func(t *assert.CollectT) {
		told, _ := filepath.Glob(filepath.Join(filepath.Dir(h.machines[0]), "*", "agent", "deleting.json")) // the pattern is valid
		require.Len(t, told, 3)
	})
	h.stop[h.operator]()
	require.NoError(t, os.Rename(h.store+".away", h.store))

	h.rebuild()
	h.requireBlockedByADeletion()
}

func TestADeletionOutlivesEveryOperatorsDiskThoughTheStoreWasDown(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 11000)
	h.create()
	require.NoError(t, os.Rename(h.store, h.store+".away"))
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitNone()
	h.stop[h.operator]()
	require.NoError(t, os.Rename(h.store+".away", h.store))

	h.rebuild()
	require.Empty(t, report[[]message.Summary](t, h.user, "list"))
	h.awaitTold(1)
}
