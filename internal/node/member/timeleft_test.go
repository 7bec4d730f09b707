package member

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/fatal"
)

// slowToRevoke is set in the environment of a member that takes as long to end a batch of leases as one that is short of CPU.
const slowToRevoke = "TEST_SLOW_TO_REVOKE"

func init() {
	if os.Getenv(slowToRevoke) != "" {
		vetEntry = func(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
			if r.LeaseRevoke != nil {
				time.Sleep(100 * time.Millisecond)
			}
			return fatal.Entry(r, kv, leases)
		}
	}
}

func TestTimeToLiveIsAnsweredWhileLeasesRunOutOnASlowLeader(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource).runWith(slowToRevoke)
	serve(time.Hour, p)
	client := p.client()
	lasting, leases := c.tenantLease(client, 3600), pb.NewLeaseClient(p.dial(c.tenant))
	ctx := c.contextFor(soon)
	for range 1000 { // all at once, so that a slow grant delays no other. Ending them outlasts the test
		go func() { _, _ = leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 2}) }()
	}
	var result error
	// The wait that runs out is etcd's own, or on a busy host the one for a round behind the same entries.
	for !errors.Is(result, rpctypes.ErrGRPCTimeoutWaitAppliedIndex) && ctx.Err() == nil {
		if _, err := leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: int64(lasting)}); status.Code(err) == codes.Unavailable {
			result = fmt.Errorf("it waited in vain: %w", err)
		}
	}
	known.Bug{Name: "revocations-piled-up", Symptom: "it waited in vain"}.Always(t, result)
}

// A leader that has restarted may have a grant in its log, and not know that it is committed. One of two voters never learns that alone.
func TestAMemberThatDoesNotLeadCallsNoLeaseGone(t *testing.T) {
	t.Parallel()
	const absent = 7
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	ask := func(p *process) error {
		return errOf(leasehttp.TimeToLiveHTTP(c.context(), absent, false, p.Address.PeerURL()+leasehttp.LeaseInternalPrefix, p.peerClient().Transport))
	}
	eventually(t, func() error {
		if err := errors.Join(ask(members[0]), ask(members[1])); !errors.Is(err, lease.ErrLeaseNotFound) {
			return fmt.Errorf("the leader does not say that it is gone: %w", err)
		}
		return nil
	})
	// Until its log says that the second voter's promotion is committed, the first would rightly lead alone.
	promoted := max(members[0].state().Applied, members[1].state().Applied)
	client := members[0].client()
	eventually(t, func() error {
		c.put(client, "k", "v")
		disk, err := etcddir.Read(members[0].dataDir())
		if err == nil && disk.Commit.Index < promoted {
			err = fmt.Errorf("its log is committed through %d", disk.Commit.Index)
		}
		return err
	})
	for _, p := range members {
		p.kill()
	}
	alone := members[0].run()
	var err error
	require.Eventually(t, func() bool {
		err = ask(alone)
		return errors.Is(err, leasehttp.ErrLeaseHTTPTimeout) || errors.Is(err, lease.ErrLeaseNotFound)
	}, soon, askAgain)
	require.ErrorIs(t, err, leasehttp.ErrLeaseHTTPTimeout, "on which a follower asks its leader again")
}
