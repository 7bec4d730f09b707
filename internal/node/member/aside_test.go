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

func namesItself(p *process) bool { return p.state().Leader == p.Identity.Member }

// crownFirst asks for the lead to go to the first member, and returns nil if it is there.
func crownFirst(c *cluster, members []*process) error {
	if i := slices.IndexFunc(members, namesItself); i > 0 {
		_, _ = api.HandOver.Call(c.context(), c.operator, members[i].Address.Control, message.HandOverRequest{Identity: members[i].Identity, To: members[0].Identity.Member})
	} else if i == 0 {
		return nil
	}
	return assert.AnError
}

// withSlowDisks has the first of three members lead, slows some of them down under writes, and then calls check.
// No agent or operator takes part. Each write passes over a branch that writes, so a lost term would make its outcome unknown.
func withSlowDisks(t *testing.T, slowed []int, check func(c *cluster, members []*process, mend func())) {
	c, flag := newCluster(t), filepath.Join(t.TempDir(), "slow")
	members := c.form(3)
	for _, n := range slowed {
		members[n].kill()
		cmd := members[n].command()
		cmd.Env = append(cmd.Env, slowWhileExists+"="+flag)
		members[n].launch(cmd).state()
	}
	serve(time.Hour, members...)
	eventually(t, func() error { return crownFirst(c, members) })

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
	check(c, members, func() { require.NoError(t, os.Remove(flag)) })
}

func TestALeaderWhoseDiskTurnsSlowStepsAsideAndFailsNoWrite(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	withSlowDisks(t, []int{0}, func(_ *cluster, members []*process, mend func()) {
		leader := members[0]
		require.Eventually(t, func() bool { return !namesItself(leader) && !leader.ready(0) }, soon, 20*time.Millisecond)
		mend()
		require.Eventually(t, func() bool { return leader.ready(0) }, 2*soon, 100*time.Millisecond)
	})
}

func TestASlowFollowerLeavesItsClientsToAQuickLeaderThoughTheOtherIsSlowToo(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	withSlowDisks(t, []int{1, 2}, func(c *cluster, members []*process, _ func()) {
		require.Eventually(t, func() bool { // on a busy host, the first may have stepped aside too
			return crownFirst(c, members) == nil && !members[1].ready(0) && !members[2].ready(0) && members[0].ready(0)
		}, soon, 20*time.Millisecond)
	})
}
