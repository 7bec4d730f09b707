package member

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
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
