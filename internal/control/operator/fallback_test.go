package operator

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func TestAnImportedSnapshotIsOfferedUntilTheClusterHasABackup(t *testing.T) {
	dir := t.TempDir()
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	put := func(folder string, term fleet.Term) *fleet.Backup {
		b := fleet.Backup{Key: "a/" + folder + "/0000000100000001-000000000000001b-20260101T000000.000000000Z-1.db", Bytes: 1, Applied: fleet.Position{Term: term, Index: 27}, Revision: 20}
		record, err := json.Marshal(b)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Join(dir, "a", folder), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, b.Key), []byte("x"), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(dir, b.Key+".v1.json"), record, 0o600))
		return &b
	}
	c := fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a", Seed: put("imported", fleet.Generation(7).FirstTerm())}, State: fleet.State{Generation: 1, Opened: 1}}
	offered := func() *fleet.Backup {
		b, err := fallback(t.Context(), store, c, func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error) { return nil, nil })
		require.NoError(t, err)
		return b
	}
	require.NotNil(t, offered())
	require.Equal(t, c.Spec.Seed.Key, offered().Key)
	require.Negative(t, offered().Applied.Compare(fleet.Position{Term: fleet.Generation(1).FirstTerm()}), "any survivor is fresher")

	own := put("uid", fleet.Generation(1).FirstTerm())
	require.Equal(t, own, offered())

	imported := c
	c.Generation, c.Opened, c.History = 2, 2, evidence.RevisionLeap
	c.Origin = fleet.Origin{Backup: c.Spec.Seed, MinRevision: c.History}
	require.Equal(t, c.Spec.Seed.Key, offered().Key)
	require.False(t, evidence.Superseded(*offered(), c.Opened, c.History), "a restore in place began from it")
	c = imported

	require.NoError(t, store.Delete(t.Context(), *own))
	require.NoError(t, store.Delete(t.Context(), *c.Spec.Seed))
	require.Nil(t, offered())
}

func TestARestoresSnapshotIsDroppedThoughARecoveryHasFollowedIt(t *testing.T) {
	certified := func(g fleet.Generation, key string) fleet.Certificate {
		return fleet.Certificate{Generation: g, Case: fleet.Case{UID: "uid"}, Origin: fleet.Origin{Backup: &fleet.Backup{Key: key}}}
	}
	c := fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Generation: 4, Opened: 4}}
	seeds := seedsOf(c, []fleet.Certificate{certified(2, "a/uid/own"), certified(3, "a/imported/restored"), {Generation: 4}, certified(5, "a/imported/unopened")})
	require.Equal(t, []fleet.Backup{{Key: "a/imported/restored"}}, seeds)
}
