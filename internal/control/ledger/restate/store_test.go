package restate

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestANameThatTheStoreCannotReadBlocksNoOther(t *testing.T) {
	dir := t.TempDir()
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	require.NoError(t, os.Symlink("broken", filepath.Join(dir, "broken")))
	names := []fleet.ClusterName{"broken"}
	for i := range 10 * listingsAtOnce {
		names = append(names, fleet.ClusterName(fmt.Sprint("c", i)))
	}
	// On a loaded host a read may time out, and the next survey repeats it.
	var survey Survey
	for range 3 {
		survey, err = Surveyor{Scheduler: emptySite{}, Backups: store}.Survey(t.Context(), names, survey)
		require.NoError(t, err)
	}
	for name, found := range survey.Clusters {
		require.Equal(t, name == "broken", found.StoreUnread, name)
	}
}
