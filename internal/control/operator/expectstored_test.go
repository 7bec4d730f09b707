package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestASnapshotThatTheOperatorsStoreLacksIsNoBackup(t *testing.T) {
	dir, taken := t.TempDir(), fleet.Backup{Key: "snapshot.db"}
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer store.Close()
	o := &Operator{backups: store}
	require.ErrorContains(t, o.expectStored(t.Context(), fleet.Cluster{}, "c1", taken), "c1 stored snapshot.db")
	require.NoError(t, os.WriteFile(filepath.Join(dir, taken.Key), nil, 0o600))
	require.NoError(t, o.expectStored(t.Context(), fleet.Cluster{}, "c1", taken))
}
