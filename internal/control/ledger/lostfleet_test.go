package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
)

func TestALostFleetThatARebuildCouldNotReadIsRecalledLater(t *testing.T) {
	bubble.Parallel(t, testALostFleetThatARebuildCouldNotReadIsRecalledLater)
}

func testALostFleetThatARebuildCouldNotReadIsRecalledLater(t *testing.T) {
	recallsLostFleet(t, func(s *Store) error { return s.ShareLostFleet(t.Context()) })
}

// A member that joined first would refuse its clients.
func TestALostFleetIsRecalledBeforeAnyClusterGoesOn(t *testing.T) {
	bubble.Parallel(t, testALostFleetIsRecalledBeforeAnyClusterGoesOn)
}

func testALostFleetIsRecalledBeforeAnyClusterGoesOn(t *testing.T) {
	recallsLostFleet(t, func(s *Store) error {
		_, _, err := s.prove(t.Context(), []fleet.ClusterName{"shop"}, restate.Survey{})
		return err
	})
}

func recallsLostFleet(t *testing.T, recall func(*Store) error) {
	dir, b, ctx := t.TempDir(), newBed(t, 1), t.Context()
	store, err := backup.Open(ctx, dir)
	require.NoError(t, err)
	require.NoError(t, store.Mark(ctx))
	old, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	own, err := os.ReadFile(b.configs[0].Credentials.Dir.CA())
	require.NoError(t, err)
	lost, err := old.Vouch(own)
	require.NoError(t, err)
	text, err := b.authority.Keep(lost)
	require.NoError(t, err)
	require.NoError(t, store.PutLostFleet(ctx, b.authority.Fleet(), text))
	require.NoError(t, store.NoteRevokedClients(ctx, b.authority.Fleet(), []string{"key/leaked"}))
	require.NoError(t, store.NoteSuccession(ctx, backup.Cluster{Name: "bank", UID: "old"}, fleet.Position{}, "closed"))
	require.NoError(t, store.NoteAccepted(ctx, backup.Cluster{Name: "shop", UID: "new"}, "old"))

	b.configs[0].Scheduler, b.configs[0].Backups, b.configs[0].Authority = noVolumes{}, store, b.authority
	b.start(0)
	b.ready(0)
	_, err = b.stores[0].Put(ctx, Record{Cluster: fleet.NewCluster("new", fleet.Spec{Name: "shop", Members: 3})}, nil)
	require.NoError(t, err)
	_, err = b.stores[0].Put(ctx, Record{Cluster: fleet.NewCluster("closed", fleet.Spec{Name: "bank", Members: 3})}, nil)
	require.NoError(t, err)
	require.NoError(t, b.stores[0].Sync(ctx))
	rebuilt := fleet.Override{Cluster: OverrideOfLedger}
	require.NoError(t, update(ctx, b.stores[0], overrideKey(rebuilt), func(o *fleet.Override) { *o = rebuilt }))
	require.NoError(t, recall(b.stores[0]))
	for range 2 { // as the cache follows it, and as it loads it
		require.NoError(t, b.stores[0].Sync(ctx))
		accepted, was, err := b.stores[0].Predecessor("new")
		require.NoError(t, err)
		require.Equal(t, &lost, accepted)
		require.EqualValues(t, "old", was)
		require.Equal(t, []string{"key/leaked"}, b.stores[0].CachedSettings().Revoked)
		_, was, _ = b.stores[0].Predecessor("closed")
		require.Empty(t, was, "it was restored without the authority")
		b.stop(0)
		b.start(0)
		b.ready(0)
	}

	require.NoError(t, os.RemoveAll(filepath.Join(dir, "shop")))
	require.NoError(t, store.PutLostFleet(ctx, b.authority.Fleet(), nil))
	require.NoError(t, b.stores[0].Sync(ctx))
	require.NoError(t, b.stores[0].ShareLostFleet(ctx))
	was, err := store.Accepted(ctx, backup.Cluster{Name: "shop", UID: "new"})
	require.NoError(t, err)
	require.EqualValues(t, "old", was, "a store that lacks them is told again")
}
