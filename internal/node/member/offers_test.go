package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"go.etcd.io/raft/v3"

	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestAnEarlierReleaseDropsAnOffer(t *testing.T) { require.True(t, raft.IsLocalMsg(offer)) }

// The leader hears its follower late, so it learns of each commit well after the follower's client has.
func TestAFollowerAnswersAWriteBeforeItsLeaderKnowsOfTheCommit(t *testing.T) {
	t.Parallel()
	const delay = 100 * time.Millisecond
	c := newCluster(t)
	members := c.form(2)
	follower, leader := members[0], members[1] // entries take the link that the lower ID dials
	elect := func() {
		eventually(t, func() error {
			if leader.state().Leader == leader.Identity.Member {
				return nil
			}
			request := message.HandOverRequest{Identity: follower.Identity, To: leader.Identity.Member}
			return errOf(api.HandOver.Call(c.context(), c.operator, follower.Address.Control, request))
		})
	}
	elect()
	behindSlowLink(leader, follower, delay)
	leader.kill() // or the follower would keep the link that it has
	leader.run().await(func(s message.MemberState) bool { return s.Leader != 0 })
	elect()
	serve(time.Hour, members...)
	client, status := follower.client(), pb.NewMaintenanceClient(leader.dial(c.tenant))
	require.Eventually(t, func() bool {
		written := c.put(client, "k", "v")
		time.Sleep(delay / 2)
		reply, err := status.Status(c.context(), &pb.StatusRequest{})
		return err == nil && reply.Header.Revision < written
	}, soon, time.Millisecond)

	// Another follower could pass on a call about the lease at once.
	creds, err := pki.Load(follower.Credentials)
	require.NoError(t, err)
	peer, url := webClient(creds.Client(pki.Member)).Transport, leader.Address.PeerURL()
	for range 3 {
		require.NoError(t, errOf(leasehttp.RenewHTTP(c.context(), lease.LeaseID(c.tenantLease(client, 600)), url+leasehttp.LeasePrefix, peer)))
		require.NoError(t, errOf(leasehttp.TimeToLiveHTTP(c.context(), lease.LeaseID(c.tenantLease(client, 600)), false, url+leasehttp.LeaseInternalPrefix, peer)))
	}
}
