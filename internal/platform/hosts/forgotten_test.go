package hosts_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/hosts"
)

// forget leaves what a rebuild with no operator's disk does: records that name m1 and m2, and neither machine's own.
func (b *bed) forget() {
	volume := b.create("shop.1", "m1")
	census, err := b.drivers[0].Census(b.Context())
	require.NoError(b, err)
	b.halt["m1"]()
	b.halt["m2"]()
	b.stop()

	b.states, b.store = []string{b.TempDir(), b.TempDir()}, b.newLedger()
	_, err = b.store.PutRow(b.Context(), census.RowOf(volume))
	require.NoError(b, err)
	shop := fleet.NewCluster("uid", fleet.Spec{Name: "shop", Members: 3})
	shop.Mirrors = []fleet.Mirror{{ID: "last", Keeper: "m2", State: fleet.InForce}}
	_, err = b.store.Put(b.Context(), ledger.Record{Cluster: shop}, nil)
	require.NoError(b, err)
	b.start(b.store)
	b.await("shop.1", scheduling.Unreachable)
}

func TestAMachineThatTheLedgerForgotKeepsItsNameUntilItIsRemoved(t *testing.T) {
	b := newBed(t)
	b.forget()
	remove := func(name fleet.MachineID, destroyed bool) error {
		_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: name, Destroyed: destroyed})
		return err
	}
	join := func(site hosts.Site, name fleet.MachineID, confirmed bool) error {
		part, err := b.sites[name].Read()
		require.NoError(t, err)
		return site.Join(t.Context(), b.token(time.Hour), part, confirmed)
	}
	for _, name := range []fleet.MachineID{"m1", "m2"} {
		require.ErrorContains(t, join(hosts.Site(t.TempDir()), name, true), "with another disk")
		require.ErrorContains(t, join(b.sites[name], name, false), "--confirm-stopped")
		require.ErrorContains(t, remove(name, false), "--destroyed")
	}
	require.NoError(t, join(b.sites["m2"], "m2", true))
	require.ErrorContains(t, remove("m3", true), "no machine named")

	require.NoError(t, remove("m1", true))
	b.await("shop.1", scheduling.Gone)
	require.ErrorContains(t, join(b.sites["m1"], "m1", true), "was removed")
}
