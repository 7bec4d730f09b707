package hosts_test

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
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

func TestStableAddressesOutliveEveryOperatorsDisk(t *testing.T) {
	b := newBed(t)
	first, second := rivals()
	before := map[fleet.ClusterName]string{}
	for _, name := range []fleet.ClusterName{first, second} {
		var err error
		before[name], err = b.drivers[0].Endpoint(t.Context(), name)
		require.NoError(t, err)
	}
	site := hosts.Site(t.TempDir())
	require.NoError(t, site.Join(t.Context(), b.token(time.Hour), hosts.Part{Gateway: &hosts.Gateway{Name: "g", Bind: "127.0.0.1"}}, false))
	part, err := site.Read()
	require.NoError(t, err)
	creds, err := pki.Load(site.Credentials())
	require.NoError(t, err)
	follower := hosts.NewFollower(site, part, rpc.NewClient(creds, pki.Operator))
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
