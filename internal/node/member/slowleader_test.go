package member

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

// slowSaves is set in the environment of a member whose log takes 40 ms longer to save.
const slowSaves = "TEST_SLOW_SAVES"

func init() {
	if os.Getenv(slowSaves) != "" {
		awaitDisk = func(save func() error) error {
			time.Sleep(40 * time.Millisecond)
			return save()
		}
	}
}

// The followers commit by themselves, and the leader's etcd hears of a burst's commit a megabyte at a time.
func TestAFollowerKnowsOfALeaseThatItsSlowLeaderHasYetToApply(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	leader, follower := members[0], members[1]
	leader.kill()
	leader.runWith(slowSaves)
	eventually(t, func() (err error) {
		for _, p := range members {
			if s := p.state(); s.Leader == p.Identity.Member && p != leader {
				err = errOf(api.HandOver.Call(c.context(), c.operator, p.Address.Control, message.HandOverRequest{Identity: p.Identity, To: leader.Identity.Member}))
			}
		}
		if err == nil && leader.state().Leader != leader.Identity.Member {
			return os.ErrNotExist
		}
		return err
	})
	serve(time.Hour, members...)
	keys, leases := pb.NewKVClient(members[2].dial(c.tenant)), pb.NewLeaseClient(follower.dial(c.tenant))
	// inABurst makes a change, and then asks about its lease. A call that fails says nothing.
	inABurst := func(change func(context.Context) error, ask func(context.Context) (int64, error)) (ttl int64, err error) {
		ctx, cancel := context.WithTimeout(t.Context(), soon)
		defer cancel()
		var burst sync.WaitGroup
		defer burst.Wait()
		for range 8 {
			burst.Go(func() { _, _ = keys.Put(ctx, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 700<<10)}) })
		}
		time.Sleep(20 * time.Millisecond)
		if err := change(ctx); err != nil {
			return 0, err
		}
		return ask(ctx)
	}
	var id int64
	timeLeft := func(ctx context.Context) (int64, error) {
		reply, err := leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: id})
		return reply.GetTTL(), err
	}
	renew := func(ctx context.Context) (int64, error) {
		stream, err := leases.LeaseKeepAlive(ctx)
		if err != nil {
			return 0, err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // its error comes from Recv
		reply, err := stream.Recv()
		return reply.GetTTL(), err
	}
	grant := func(ctx context.Context) error {
		id++
		return errOf(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id, TTL: 600}))
	}
	revoke := func(ctx context.Context) error { return errOf(leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})) }
	for _, ask := range []func(context.Context) (int64, error){timeLeft, renew, timeLeft, renew} {
		for tries := 1; ; tries++ {
			ttl, err := inABurst(grant, ask)
			if err == nil {
				require.Positive(t, ttl, "a lease that was just granted is called gone")
				ttl, err = inABurst(revoke, ask)
			}
			if err == nil {
				require.LessOrEqual(t, ttl, int64(0), "a lease that was just revoked is called live")
				break
			}
			require.Less(t, tries, 10, err)
		}
	}
}
