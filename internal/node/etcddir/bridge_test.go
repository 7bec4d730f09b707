package etcddir

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

// tenantsRows lists all that a client could learn from a database.
func tenantsRows(t *testing.T, path string) (rows []string) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.View(func(tx *bbolt.Tx) error {
		for _, bucket := range []fmt.Stringer{schema.Key, schema.Lease, schema.AuthRoles} {
			require.NoError(t, tx.Bucket([]byte(bucket.String())).ForEach(func(k, v []byte) error {
				rows = append(rows, fmt.Sprintf("%s %x %x", bucket, k, v))
				return nil
			}))
		}
		return nil
	}))
	return rows
}

func TestABridgeLeadsToTheDatabaseThatAnOverrideBeganWith(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("archived", 3, 1)
	early := n.read().Commit
	n.put("committed", 3, 1)
	_, err := n.client.Grant(t.Context(), 30)
	require.NoError(t, err)
	_, err = n.client.RoleAdd(t.Context(), "role")
	require.NoError(t, err)
	n.stop()
	committed := n.read().Log.Last
	archive, err := ReadExcerpt(n.dir, fleet.Position{}, committed, 1<<20)
	require.NoError(t, err)

	target := n.target(fleet.AsSource, 2, 4, n.appendTail(putEntry("doubtful")).Log)
	target.Origin.MinRevision, target.Origin.After, target.Origin.Committed, target.SetAside = 1e9, 1, committed, []byte("note")
	require.NoError(t, Rewrite(n.dir, target))
	want := n.read()
	aside, err := FindAside(n.dir)
	require.NoError(t, err)

	replaced := fleet.Position{Term: committed.Term + 1, Index: committed.Index + 5} // as a later leader's entries, which were archived
	for _, stored := range []fleet.Position{{}, early, replaced} {
		bridge, err := aside.Bridge(target.Origin, stored, 1<<20)
		require.NoError(t, err)
		scratch := t.TempDir()
		replay, err := NewReplay("", "", scratch)
		require.NoError(t, err)
		require.NoError(t, replay.Add(archive, bridge.After.Index))
		path := filepath.Join(scratch, "result.db")
		require.NoError(t, replay.Cross(path, bridge, want.Applied, fleet.Beginning{Generation: 2, MinRevision: 1e9}))
		replay.Close()

		applied, revision, err := ReadSnapshot(path)
		require.NoError(t, err)
		history, err := etcddb.HistoryOf(path)
		require.NoError(t, err)
		require.Equal(t, []any{want.Applied, want.Revision, want.History}, []any{applied, revision, history})
		require.Equal(t, tenantsRows(t, DatabasePath(n.dir)), tenantsRows(t, path))
	}
	require.NotZero(t, want.History)

	_, err = aside.Bridge(target.Origin, fleet.Position{}, 10)
	require.Equal(t, fleet.Behind, fleet.ReasonOf(err))
}
