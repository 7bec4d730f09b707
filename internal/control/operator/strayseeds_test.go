package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestTheSnapshotOfAnUnfinishedRestoreIsDeleted(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "a", "imported"), 0o700))
	seed := func(hoursOld int) string {
		key := fmt.Sprintf("a/imported/0000000100000001-%016x-20260101T000000.000000000Z-1.db", hoursOld)
		record, err := json.Marshal(fleet.Backup{Key: key, Bytes: 1, At: now.Add(-time.Duration(hoursOld) * time.Hour)})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, key), []byte("x"), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, key+".v1.json"), record, 0o600))
		return filepath.Join(dir, key)
	}
	underWay, stray, namesakes := seed(1), seed(10), seed(30)
	o := &Operator{backups: store}
	c := fleet.Cluster{Spec: fleet.Spec{Name: "a"}, State: fleet.State{Openings: []fleet.OpenedAt{{At: now.Add(-20 * time.Hour)}}, Override: &fleet.Override{}}}
	o.dropStraySeeds(t.Context(), c)
	require.FileExists(t, stray, "the override may rest on it")

	c.Override = nil
	o.dropStraySeeds(t.Context(), c)
	require.NoFileExists(t, stray)
	require.FileExists(t, underWay)
	require.FileExists(t, namesakes)
}
