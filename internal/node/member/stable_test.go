package member

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/pki"
)

// behindAStableAddress returns three voters. The first knows of a stable address.
func behindAStableAddress(t *testing.T) (*cluster, []*process) {
	c := newCluster(t)
	first := c.create(fleet.AsSource)
	first.Stable = strings.Split(first.Address.Client, ":")[0] + ":2379" // a host that its certificate names
	first.run()
	members := []*process{first, first.join(c.create(fleet.AsEmpty).run()), first.join(c.create(fleet.AsEmpty).run())}
	serve(time.Hour, members...)
	return c, members
}

func TestTheMemberListShowsWhoCanAnswer(t *testing.T) {
	t.Parallel()
	c, members := behindAStableAddress(t)
	client, stable := members[0].client(), "https://"+members[0].Stable
	awaitList := func(want ...string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			list, err := client.MemberList(c.context())
			require.NoError(t, err)
			var urls []string
			for _, m := range list.Members {
				urls = append(urls, m.ClientURLs...)
			}
			require.Equal(t, want, urls)
		}, soon, 10*time.Millisecond)
	}
	awaitList(stable, stable, stable)
	members[2].kill()
	awaitList(stable, stable, awayURL)
}

func TestADefragmentationAtTheStableAddressReachesEveryVoterOrFails(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := behindAStableAddress(t)
	client := members[0].client()
	// This is how a call looks that came through a gateway.
	conn, err := grpc.NewClient(members[0].Address.Client, grpc.WithAuthority(members[0].Stable),
		grpc.WithTransportCredentials(credentials.NewTLS(c.tenant.Client(pki.Member))))
	require.NoError(t, err)
	defer conn.Close()
	defragment := func() error {
		return errOf(pb.NewMaintenanceClient(conn).Defragment(c.context(), &pb.DefragmentRequest{}))
	}
	bloated := func() (n int) {
		for _, p := range members {
			s, err := client.Status(c.context(), p.Address.ClientURL())
			require.NoError(t, err)
			if s.DbSize > 1<<20 {
				n++
			}
		}
		return n
	}
	for range 2 { // the second must not pass for a repeat
		var revision int64
		for range 20 {
			revision = c.put(client, "key", strings.Repeat("x", 100<<10))
		}
		require.NoError(t, errOf(client.Compact(c.context(), revision, clientv3.WithCompactPhysical())))
		for _, p := range members {
			require.Eventually(t, func() bool {
				c.put(p.client(), "tick", "")
				s, err := client.Status(c.context(), p.Address.ClientURL())
				return err == nil && s.DbSizeInUse < 1<<20
			}, soon, 100*time.Millisecond)
		}
		require.NoError(t, errOf(client.Defragment(c.context(), members[0].Address.ClientURL())))
		require.Equal(t, 2, bloated(), "a member's own address means that member")
		eventually(t, defragment)
		require.Zero(t, bloated())
	}
	members[2].kill()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.ErrorContains(t, defragment(), members[2].Identity.Member.String()+" does not answer")
	}, soon, 10*time.Millisecond)
}
