package operator

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/node/backup"
)

func TestTheFirstMarkGoesOnlyWhereAnOlderClustersBackupsAre(t *testing.T) {
	opened := func(ago time.Duration) []fleet.Cluster {
		return []fleet.Cluster{{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Openings: []fleet.OpenedAt{{At: time.Now().Add(-ago)}}}}}
	}
	for name, c := range map[string]struct {
		clusters                []fleet.Cluster
		first, mounted, isStore bool
	}{
		"a new fleet":          {nil, true, false, true},
		"no backup is due yet": {opened(time.Minute), true, false, true},
		"a missing mount":      {opened(2 * time.Hour), true, false, false},
		"the mounted store":    {opened(2 * time.Hour), true, true, true},
		"a new URL":            {opened(2 * time.Hour), false, false, true},
	} {
		dir := t.TempDir()
		if c.mounted {
			require.NoError(t, os.MkdirAll(filepath.Join(dir, "a", "uid"), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(dir, "a", "uid", "backup.db"), nil, 0o600))
		}
		store, err := backup.Open(t.Context(), dir)
		require.NoError(t, err)
		o := &Operator{backups: store}
		o.Backups.Every = time.Hour
		require.Equal(t, c.isStore, o.mark(t.Context(), c.clusters, c.first) == nil, name)
		_, err = store.List(t.Context(), backup.Cluster{Name: "b", UID: "none"})
		require.Equal(t, c.isStore, err == nil, "%s: only a store is said to have no backup", name)
		require.NoError(t, store.Close())
	}
}

func TestAYoungFleetOfTheFirstReleaseMarksNoMissingMount(t *testing.T) {
	store, err := backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer store.Close()
	o := &Operator{backups: store}
	o.Backups.Every = time.Hour
	var result error
	// Its first backup may have come at any time in the period.
	if o.mark(t.Context(), []fleet.Cluster{{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Openings: []fleet.OpenedAt{{At: time.Now().Add(-50 * time.Minute)}}}}}, true) == nil {
		result = errors.New("the mount point is marked")
	}
	known.Bug{Name: "an-upgrade-marked-a-missing-mount", Symptom: "is marked"}.Always(t, result)
}
