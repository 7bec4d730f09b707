package ledger

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
)

func TestALostFleetThatARebuildCouldNotReadIsRecalledLater(t *testing.T) {
	t.Parallel()
	b, ctx := newBed(t, 1), t.Context()
	store, err := backup.Open(ctx, t.TempDir())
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
	require.NoError(t, store.NoteRevokedClients(ctx, old.Fleet(), []string{"key/leaked"}))
	require.NoError(t, store.NoteSuccession(ctx, backup.Cluster{Name: "shop", UID: "old"}, fleet.Position{}, "new"))

	b.configs[0].Backups, b.configs[0].Authority = store, b.authority
	b.start(0)
	b.ready(0)
	_, err = b.stores[0].Put(ctx, Record{Cluster: fleet.NewCluster("new", fleet.Spec{Name: "shop", Members: 3})}, nil)
	require.NoError(t, err)
	rebuilt := fleet.Override{Cluster: OverrideOfLedger}
	require.NoError(t, update(ctx, b.stores[0], overrideKey(rebuilt), func(o *fleet.Override) { *o = rebuilt }))
	require.NoError(t, b.stores[0].ShareLostFleet(ctx))
	for range 2 { // as the cache follows it, and as it loads it
		require.NoError(t, b.stores[0].Sync(ctx))
		accepted, was, err := b.stores[0].Predecessor("new")
		require.NoError(t, err)
		require.Equal(t, &lost, accepted)
		require.EqualValues(t, "old", was)
		require.Equal(t, []string{"key/leaked"}, b.stores[0].CachedSettings().Revoked)
		b.stop(0)
		b.start(0)
		b.ready(0)
	}
}
