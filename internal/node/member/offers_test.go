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

// The leader hears its follower late, so it learns of each commit well after the follower has.
func TestAFollowerAppliesAWriteBeforeItsLeaderKnowsOfTheCommit(t *testing.T) {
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
	client := follower.client()
	revisionAt := func(p *process) func() (int64, error) {
		maintenance := pb.NewMaintenanceClient(p.dial(c.tenant))
		return func() (int64, error) {
			reply, err := maintenance.Status(c.context(), &pb.StatusRequest{})
			return reply.GetHeader().GetRevision(), err
		}
	}
	atFollower, atLeader := revisionAt(follower), revisionAt(leader)
	require.Eventually(t, func() bool {
		before := c.put(client, "k", "v")
		go client.Put(c.context(), "k", "v") //nolint:errcheck // its reply waits for the leader's mark
		var written int64
		for end := time.Now().Add(time.Second); written <= before && time.Now().Before(end); {
			written, _ = atFollower()
		}
		time.Sleep(delay / 2)
		known, err := atLeader()
		return err == nil && known < written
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
