package member

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/lab/slow"
)

// keepBacklog keeps about that much work waiting to be applied, on a machine of any speed, and returns once it does.
func (c *cluster) keepBacklog(client *clientv3.Client, backlog time.Duration) {
	const batches, mostOps, writers = 40, 128, 64
	for batch := range batches {
		puts := make([]clientv3.Op, mostOps)
		for i := range puts {
			puts[i] = clientv3.OpPut(fmt.Sprintf("scanned/%02d/%d", batch, i), "")
		}
		eventually(c.t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	// scan reads that many batches. On a slow machine, even one pass over them all by each writer is too much.
	scan := func(n int) (passes []clientv3.Cmp) {
		for ; n > 0; n -= batches {
			passes = append(passes, clientv3.Compare(clientv3.Version("scanned/"), ">", 0).WithRange(fmt.Sprintf("scanned/%02d", min(n, batches))))
		}
		return passes
	}
	ctx, stop := context.WithCancel(c.t.Context())
	var running, waited sync.WaitGroup
	c.t.Cleanup(func() { stop(); running.Wait() })
	waited.Add(writers)
	for range writers {
		running.Go(func() {
			long := sync.OnceFunc(waited.Done)
			for scans := 1; ctx.Err() == nil; {
				began := time.Now()
				_, _ = client.Txn(ctx).If(scan(scans)...).Then(clientv3.OpPut("k", "")).Commit() // only its time counts
				took := time.Since(began)
				if took > backlog*2/3 {
					long()
				}
				scans = min(int(time.Duration(scans)*backlog/took)+1, 2*scans, mostOps*batches)
			}
		})
	}
	reached := make(chan struct{})
	go func() { waited.Wait(); close(reached) }()
	select {
	case <-reached:
	case <-time.After(soon):
		c.t.Fatal("no backlog built up")
	}
}

func TestALeaseRunsOutBehindABacklog(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.keepBacklog(client, 2*time.Second)
	eventually(t, func() error { return errOf(client.Grant(c.context(), 2)) })
	require.Eventually(t, func() bool {
		left, err := client.Leases(c.context())
		return err == nil && len(left.Leases) == 0
	}, 2*soon, 100*time.Millisecond, "the lease never ran out")
}
