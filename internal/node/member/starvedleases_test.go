package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/lab/slow"
)

// Members are stopped at random, some for long enough to lose the lead. Renewals come just as their leases run out.
func TestNoLeaseEndsEarlyOnMembersThatAreStarved(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const holders, enough = 24, 60
	c, members := whole(t)
	var clients []*clientv3.Client
	for _, p := range members {
		clients = append(clients, p.client())
	}
	all, stop := context.WithCancel(c.context())
	defer stop()
	running, ctx := errgroup.WithContext(all)
	var seen leaseLives
	for range holders {
		running.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = seen.follow(ctx, func() *clientv3.Client { return clients[rand.N(len(clients))] })
			}
			return err
		})
	}
	for ctx.Err() == nil && (seen.ended.Load() < enough || seen.renewed.Load() < enough) {
		p := members[rand.N(len(members))]
		p.signal(syscall.SIGSTOP)
		time.Sleep(10 * time.Millisecond << rand.N(9))
		p.signal(syscall.SIGCONT)
		time.Sleep(rand.N(600 * time.Millisecond))
	}
	stop()
	require.NoError(t, running.Wait())
	require.Positive(t, seen.ended.Load())
	require.Positive(t, seen.renewed.Load())
	t.Logf("%d leases ended, after %d renewals", seen.ended.Load(), seen.renewed.Load())
}

type leaseLives struct{ renewed, ended atomic.Int64 }

// follow grants a lease, and fails if it is gone within a TTL of the sending of a grant or renewal that was answered.
func (l *leaseLives) follow(ctx context.Context, anyMember func() *clientv3.Client) error {
	const ttl = 2 * time.Second
	sent := time.Now()
	granted, err := anyMember().Grant(ctx, int64(ttl/time.Second))
	for renewals, wait := rand.N(4), ttl/2+rand.N(ttl); err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if now := time.Now(); renewals > 0 && now.Sub(sent) > wait {
			renewals--
			if _, err := anyMember().KeepAliveOnce(ctx, granted.ID); err == nil {
				sent = now
				l.renewed.Add(1)
			}
		}
		if left, err := anyMember().TimeToLive(ctx, granted.ID); err != nil || left.TTL >= 0 {
			continue
		}
		l.ended.Add(1)
		if lasted := time.Since(sent); lasted < ttl {
			return fmt.Errorf("lease %x was gone after %s", granted.ID, lasted)
		}
		break
	}
	return nil
}
