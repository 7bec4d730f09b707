package agent_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/backup"
)

func TestAStoreThatWasEmptiedIsFilledAgain(t *testing.T) {
	w := newWorld(t)
	m := w.newMachine()
	m.ArchiveEvery = time.Second
	m.restartAgent("")
	c := m.create("shop")
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	revision := c.state().Revision
	restorable := func() bool {
		history, err := store.History(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID})
		return err == nil && len(history) > 0 && history[0].Reaches().Revision >= revision
	}
	w.eventually("it is archived", restorable)
	require.NoError(t, os.Rename(filepath.Join(c.BackupURL, "~log"), filepath.Join(w.dir, "removed")))
	w.eventually("it is archived again", restorable)
}
