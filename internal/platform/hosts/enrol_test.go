package hosts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestARevokedGatewaysNameIsNotUsedAgain(t *testing.T) {
	b := newBed(t)
	for _, d := range b.drivers {
		d.Credentials.TurnAway(pki.Revoked{"platform/Clients"})
	}
	site := hosts.Site(t.TempDir())
	join := func(name string) error {
		return site.Join(t.Context(), b.token(time.Hour), hosts.Part{Gateway: &hosts.Gateway{Name: name}}, false)
	}
	require.ErrorContains(t, join("clients"), "another --name")
	require.NoError(t, join("clients2"))
}

func TestAMachineThatHasShutDownCanBeRemovedAsDestroyed(t *testing.T) {
	b := newBed(t)
	b.create("shop.1", "m1")
	b.halt["m1"]()
	site := b.sites["m1"]
	part, err := site.Read()
	require.NoError(t, err)
	creds, err := pki.Load(site.Credentials())
	require.NoError(t, err)
	disks, err := hosts.OpenDisks(*part.Machine, orchestrator.MachineDir(site))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		disks.Leave(creds, b.operators)
		all, err := b.drivers[0].Machines(t.Context())
		return err == nil && all[0].Leaving
	}, patience, poll)
	remove := func(destroyed bool) error {
		_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m1", Destroyed: destroyed})
		return err
	}
	require.Eventually(t, func() bool { return fleet.ReasonOf(remove(false)) == fleet.OutOfReach }, patience, poll)
	require.Eventually(t, func() bool { return remove(true) == nil }, patience, poll)
	b.await("shop.1", scheduling.Gone)
}

func TestAnExpiredMachineIsKnownWithNoLedger(t *testing.T) {
	b := newBed(t)
	token, site, part := b.token(time.Hour), hosts.Site(t.TempDir()), machine("m3", newPort())
	brief := *b.authority
	brief.Life = 0
	for _, d := range b.drivers {
		d.Authority = &brief
	}
	require.NoError(t, site.Join(t.Context(), token, part, false))
	expired := func() bool {
		return slices.Equal(b.drivers[0].Expired(), []fleet.MachineID{"m3"}) && len(b.drivers[1].Expired()) == 1
	}
	require.Eventually(t, expired, patience, poll)
	listed, err := hosts.ListMachines.Call(t.Context(), b.admin, b.operators[0], rpc.None{})
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{listed[0].Expired, listed[2].Expired})
	b.stop()
	b.start(nil)
	require.Eventually(t, expired, patience, poll)
}
