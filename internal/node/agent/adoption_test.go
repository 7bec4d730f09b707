package agent

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddb"
	"requorum/internal/platform/orchestrator"
)

func TestACopyIsRestoredNeitherToATimeNorInALostFleetsPlace(t *testing.T) {
	copied := etcddb.Settlement{Database: filepath.Join(t.TempDir(), "db"), Stock: true, Following: &adoption.Copy{Of: "copy"}}
	empty, err := bbolt.Open(copied.Database, 0o600, nil)
	require.NoError(t, errors.Join(err, empty.Close()))
	require.NoError(t, copied.Run())
	data, err := os.ReadFile(copied.Database)
	require.NoError(t, err)
	sum := sha256.Sum256(data)
	require.NoError(t, os.WriteFile(copied.Database, append(data, sum[:]...), 0o600))
	a := &agent{life: t.Context()}
	a.BackupURL, a.Machine = t.TempDir(), orchestrator.MachineDir(t.TempDir())
	require.NoError(t, os.MkdirAll(a.Machine.State(), 0o700))
	store, err := backup.Open(t.Context(), a.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	a.store = store
	for _, uid := range []fleet.ClusterUID{"copy", "clone"} {
		base, err := store.Put(t.Context(), backup.Cluster{Name: "shop", UID: uid}, copied.Database, 0)
		require.NoError(t, err)
		for reason, req := range map[fleet.Reason]message.ReconstructRequest{
			"": {To: fleet.Moment{Revision: 1}}, fleet.Unsealed: {To: fleet.Moment{Revision: 1}, BeginsHere: true}, fleet.Empty: {To: fleet.Moment{Time: base.At}},
		} {
			req.Cluster, req.As, req.UID = "shop", "shop", uid
			if _, err = a.reconstruct(t.Context(), req); reason == "" || uid == "clone" {
				require.NoError(t, err)
			} else {
				require.Equal(t, reason, fleet.ReasonOf(err), err)
			}
		}
	}
}
