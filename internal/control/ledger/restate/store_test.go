package restate

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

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

func TestASurveyReadsTheStoreAgainOnceItIsClaimed(t *testing.T) {
	store, err := backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer store.Close()
	store.WriteAs("fleet", "original")
	require.NoError(t, store.Claim(t.Context(), "it is the first", fleet.Version02))
	theirs := backup.Segment{Last: fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 50}, At: time.Now()}
	require.NoError(t, store.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: "u"}, &theirs, backup.Contents{}))
	store.WriteAs("fleet", "copy")
	var survey Survey
	read := func() Stored {
		survey, err = Surveyor{Scheduler: emptySite{}, Backups: store}.Survey(t.Context(), []fleet.ClusterName{"shop"}, survey)
		if found := survey.Clusters["shop"]; err == nil && !found.StoreUnread { // a read may time out on a loaded host
			return found.Stored[0]
		}
		return Stored{}
	}
	require.Eventually(t, func() bool { return read().Unowned }, time.Minute, time.Millisecond)

	require.NoError(t, store.Claim(t.Context(), "the original is gone", fleet.Version02))
	require.Eventually(t, func() bool { s := read(); return s.EndDoubted && s.End == theirs.Last }, time.Minute, time.Millisecond)
}
