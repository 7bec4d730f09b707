package member

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestAnEarlierReleaseDropsAnOffer(t *testing.T) { require.True(t, raft.IsLocalMsg(offer)) }

// loggedAt returns the index of the first such request after an entry, or zero.
func (p *process) loggedAt(after fleet.Index, is func(*pb.InternalRaftRequest) bool) (at fleet.Index) {
	if log, err := etcddir.LogFrom(p.dataDir(), after); err == nil { // it may be writing
		_ = walfile.Locate(p.dataDir()).Entries(log, func(e walfile.Entry, _ []byte) error {
			if at == 0 && is(etcddb.Request(e)) {
				at = e.Index
			}
			return nil
		})
	}
	return at
}

// The leader hears its follower late, so it learns of each commit well after the follower has.
func TestAFollowerAppliesAWriteBeforeItsLeaderKnowsOfTheCommit(t *testing.T) {
	slow.Test(t)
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
	var id int64
	leases := pb.NewLeaseClient(follower.dial(c.tenant))
	applied := func() lease.LeaseID {
		id++
		ctx, grant, after := c.context(), &pb.LeaseGrantRequest{ID: id, TTL: 600}, follower.state().Applied
		go pace.Poll(ctx, func() (bool, error) { //nolint:errcheck // its reply waits for the leader's mark
			return status.Code(errOf(leases.LeaseGrant(ctx, grant))) != codes.Unavailable, nil
		})
		follower.await(func(s message.MemberState) bool {
			at := follower.loggedAt(after, func(r *pb.InternalRaftRequest) bool { return r.GetLeaseGrant().GetID() == grant.ID })
			return at != 0 && s.Applied >= at
		})
		return lease.LeaseID(id)
	}
	for _, call := range slices.Repeat([]func(lease.LeaseID) error{
		func(id lease.LeaseID) error {
			return errOf(leasehttp.RenewHTTP(c.context(), id, url+leasehttp.LeasePrefix, peer))
		},
		func(id lease.LeaseID) error {
			return errOf(leasehttp.TimeToLiveHTTP(c.context(), id, false, url+leasehttp.LeaseInternalPrefix, peer))
		},
	}, 3) {
		for tries := 1; ; tries++ {
			elect()
			was := leader.state()
			err := call(applied())
			if err == nil {
				break
			}
			kept := was.Leader == leader.Identity.Member && leader.state().Leader == was.Leader && follower.state().Term == was.Term
			require.True(t, !kept && tries < 10, "only an election excuses a failure: %v", err)
		}
	}
}
