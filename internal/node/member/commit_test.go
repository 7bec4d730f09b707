package member

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
)

// Each write logs enough to ask for a commit, and stores next to nothing.
func TestEarlyCommitsAndProgressRequestsDoNotDeadlock(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	c.tuning.QuotaBytes = 1 << 20
	p := c.form(1)[0]
	serve(time.Hour, p)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 8 {
		watcher := p.client()
		watcher.Watch(ctx, "quiet")
		go func() {
			for watcher.RequestProgress(ctx) == nil {
				time.Sleep(100 * time.Microsecond)
			}
		}()
	}
	client, ballast := p.client(), clientv3.OpGet(strings.Repeat("k", 16<<10))
	var writers errgroup.Group
	for w := range 8 {
		writers.Go(func() (err error) {
			for i := 0; i < 250 && err == nil; i++ {
				ctx := c.context()
				err = pace.Poll(ctx, func() (bool, error) { // a starved member may time one out, but a deadlock lasts
					_, err := client.Txn(ctx).Then(clientv3.OpPut(fmt.Sprint(w), "")).Else(ballast).Commit()
					if errors.Is(err, rpctypes.ErrTimeout) {
						return false, nil
					}
					return true, err
				})
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
}
