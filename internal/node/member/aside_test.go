package member

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

// slowWhileExists names a file in a member's environment. While that exists, each save of the member's log takes 60 ms longer.
const slowWhileExists = "TEST_SLOW_WHILE_EXISTS"

func init() {
	if path := os.Getenv(slowWhileExists); path != "" {
		awaitDisk = func(save func() error) error {
			if _, err := os.Stat(path); err == nil {
				time.Sleep(60 * time.Millisecond)
			}
			return save()
		}
	}
}

// No agent or operator takes part. Each write passes over a branch that writes, so a lost term would make its outcome unknown.
func TestALeaderWhoseDiskTurnsSlowStepsAsideAndFailsNoWrite(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, flag := newCluster(t), filepath.Join(t.TempDir(), "slow")
	members := c.form(3)
	leader := members[0]
	leader.kill()
	cmd := leader.command()
	cmd.Env = append(cmd.Env, slowWhileExists+"="+flag)
	leader.launch(cmd).state()
	serve(time.Hour, members...)
	leads := func(p *process) bool { return p.state().Leader == p.Identity.Member }
	eventually(t, func() error {
		if i := slices.IndexFunc(members, leads); i > 0 {
			_, _ = api.HandOver.Call(c.context(), c.operator, members[i].Address.Control, message.HandOverRequest{Identity: members[i].Identity, To: leader.Identity.Member})
		} else if i == 0 {
			return nil
		}
		return assert.AnError
	})

	var done atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer done.Store(true)
	put := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}}
	for _, p := range members {
		kv := pb.NewKVClient(p.dial(c.tenant))
		writers.Go(func() {
			for !done.Load() && assert.NoError(t, errOf(kv.Txn(c.context(), &pb.TxnRequest{Success: put, Failure: put}))) {
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	time.Sleep(2 * time.Second) // in which it learns what is usual
	require.NoError(t, os.WriteFile(flag, nil, 0o600))
	require.Eventually(t, func() bool { return !leads(leader) && !leader.ready(0) }, soon, 20*time.Millisecond)
	require.NoError(t, os.Remove(flag))
	require.Eventually(t, func() bool { return leader.ready(0) }, 2*soon, 100*time.Millisecond)
}
