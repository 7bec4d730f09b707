package hosts_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// rivals returns two names that want the same port.
func rivals() (first, second fleet.ClusterName) {
	wanted := map[uint32]fleet.ClusterName{}
	for i := 0; first == ""; i++ {
		second = fleet.ClusterName(fmt.Sprint("c", i))
		port := crc32.ChecksumIEEE([]byte(second)) % 20000
		first, wanted[port] = wanted[port], second
	}
	return first, second
}

func (b *bed) follower() *hosts.Follower {
	site := hosts.Site(b.TempDir())
	require.NoError(b, site.Join(b.Context(), b.token(time.Hour), hosts.Part{Gateway: &hosts.Gateway{Name: "g", Bind: "127.0.0.1"}}, false))
	part, err := site.Read()
	require.NoError(b, err)
	creds, err := pki.Load(site.Credentials())
	require.NoError(b, err)
	return hosts.NewFollower(site, part, rpc.NewClient(creds, pki.Operator))
}

// crowded is a ledger in which clusters that exist have every port from 12003 on.
type crowded struct{ orchestrator.Table }

func (c crowded) Rows(ctx context.Context, after int64) ([]orchestrator.Row, int64, error) {
	rows, through, err := c.Table.Rows(ctx, after)
	for port := 12003; port < 32000 && after == 0; port++ {
		rows = append(rows, orchestrator.Row{Key: fmt.Sprint("port/", port), Value: fmt.Appendf(nil, `"c%d"`, port), Version: 1})
	}
	return rows, through, err
}

func (c crowded) Clusters(ctx context.Context) (map[fleet.ClusterName]bool, error) {
	names, err := c.Table.Clusters(ctx)
	for port := 12003; port < 32000 && err == nil; port++ {
		names[fleet.ClusterName(fmt.Sprint("c", port))] = true
	}
	return names, err
}

func TestADeletedClustersPortIsGivenOutOnceNoOtherIsLeft(t *testing.T) {
	b := newBed(t)
	b.stop()
	b.states = []string{t.TempDir(), t.TempDir()}
	b.start(crowded{b.store})
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := b.drivers[0].Volume(t.Context(), "any.1") // which brings its copy up to date
		require.NoError(c, err)
	}, patience, poll)
	b.create("stray.1", "m1")
	endpoint := func(name fleet.ClusterName) string {
		address, err := b.drivers[0].Endpoint(t.Context(), name)
		require.NoError(t, err)
		return address
	}
	for _, name := range []fleet.ClusterName{"live", "new"} {
		_, err := b.store.Put(t.Context(), ledger.Record{Cluster: fleet.NewCluster(fleet.ClusterUID(name), fleet.Spec{Name: name})}, nil)
		require.NoError(t, err)
	}
	live, stray, deleted := endpoint("live"), endpoint("stray"), endpoint("deleted")
	follower := b.follower()
	var routes orchestrator.RoutesReply
	serves := func(name fleet.ClusterName) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			next, err := follower.Routes(t.Context(), routes.Version)
			require.NoError(c, err)
			routes = next
			require.True(c, slices.ContainsFunc(routes.Routes, func(r orchestrator.Route) bool { return r.Cluster == name && r.Listen == deleted }))
		}, patience, poll)
		require.Len(t, routes.Routes, 20000)
	}
	serves("deleted")

	require.Equal(t, []string{deleted, live, stray}, []string{endpoint("new"), endpoint("live"), endpoint("stray")})
	serves("new")
	_, err := b.drivers[0].Endpoint(t.Context(), "another")
	require.ErrorContains(t, err, "ports are in use")
}

func TestStableAddressesOutliveEveryOperatorsDisk(t *testing.T) {
	slow.Test(t)
	b := newBed(t)
	first, second := rivals()
	before := map[fleet.ClusterName]string{}
	for _, name := range []fleet.ClusterName{first, second} {
		var err error
		before[name], err = b.drivers[0].Endpoint(t.Context(), name)
		require.NoError(t, err)
	}
	follower := b.follower()
	routes, err := follower.Routes(t.Context(), 0)
	require.NoError(t, err)
	b.create("later.1", "m1") // which the gateway never hears of

	b.stop()
	b.states = []string{t.TempDir(), t.TempDir()}
	b.start(b.newLedger())
	version, after := routes.Version, map[fleet.ClusterName]string{}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		routes, err := follower.Routes(t.Context(), version)
		require.NoError(c, err)
		version = routes.Version
		for _, r := range routes.Routes {
			after[r.Cluster] = r.Listen
		}
		require.Len(c, after, 3)
	}, 2*patience, poll)
	for _, name := range []fleet.ClusterName{second, first} {
		endpoint, err := b.drivers[1].Endpoint(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, []string{before[name], before[name]}, []string{after[name], endpoint})
	}
}

func TestMachinesRememberThePortsThatNoGatewayDoes(t *testing.T) {
	b := newBed(t)
	first, second := rivals()
	b.create(fleet.NewVolumeID(first, 1), "m1")
	b.create(fleet.NewVolumeID(second, 1), "m2")
	before, err := b.drivers[0].Endpoint(t.Context(), second)
	require.NoError(t, err)

	b.stop()
	b.states = []string{t.TempDir(), t.TempDir()}
	b.start(b.newLedger())
	b.await(fleet.NewVolumeID(second, 1), scheduling.Available)
	after, err := b.drivers[0].Endpoint(t.Context(), second)
	require.NoError(t, err)
	require.Equal(t, before, after)
}

func TestANewClusterTakesNoPortThatOnlyMachinesRemember(t *testing.T) {
	b := newBed(t)
	newer, older := rivals()
	b.create(fleet.NewVolumeID(older, 1), "m2")
	before, err := b.drivers[0].Endpoint(t.Context(), older)
	require.NoError(t, err)

	b.stop()
	b.states = []string{t.TempDir(), t.TempDir()}
	b.start(b.newLedger())
	b.await(fleet.NewVolumeID(older, 1), scheduling.Available)
	taken, err := b.drivers[0].Endpoint(t.Context(), newer)
	require.NoError(t, err)
	var result error
	if taken == before {
		result = errors.New("it has the other's port")
	}
	known.Bug{Name: "a-new-cluster-takes-a-forgotten-port", Symptom: "the other's port"}.Always(t, result)
}
