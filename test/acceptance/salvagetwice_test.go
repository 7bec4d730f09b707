package acceptance

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

// shopByRole returns shop's members, and a client that speaks only to the first follower.
func (u user) shopByRole() (leader sim.Process, followers []sim.Process, _ *clientv3.Client) {
	config, err := report[access.Tenant](u.t, u, "env", "shop").TLS()
	require.NoError(u.t, err)
	members := slices.DeleteFunc(report[[]sim.Process](u.t, u, "sim", "ps"), func(p sim.Process) bool { return p.Role != "member" })
	clients := map[int]*clientv3.Client{}
	for _, p := range members {
		clients[p.PID], err = clientv3.New(clientv3.Config{Endpoints: []string{p.ClientURL}, TLS: config, Logger: zap.NewNop()})
		require.NoError(u.t, err)
		u.t.Cleanup(func() { _ = clients[p.PID].Close() })
		u.put(clients[p.PID], "before")
	}
	var leads int
	u.eventually(func(t *assert.CollectT) {
		leads = slices.IndexFunc(members, func(p sim.Process) bool {
			status, err := clients[p.PID].Status(u.t.Context(), p.ClientURL)
			return err == nil && status.Leader == status.Header.MemberId
		})
		require.GreaterOrEqual(t, leads, 0)
	})
	followers = slices.Concat(members[:leads], members[leads+1:])
	return members[leads], followers, clients[followers[0].PID]
}

// strandWrites has the leader log a put and a transaction, and then be deposed, with its process stopped. It reports whether
// their member proposed them again. On a busy host the leader may pass them on first, over a connection that loses no packets yet.
func (u user) strandWrites(leader, bystander sim.Process, etcd *clientv3.Client) (twice bool) {
	signal := func(p sim.Process, s syscall.Signal) { require.NoError(u.t, syscall.Kill(p.PID, s)) }
	logged := func(t require.TestingT, key string) int {
		segments, err := filepath.Glob(filepath.Join(leader.DataDir, "member", "wal", "*.wal"))
		require.NoError(t, err)
		log, err := os.ReadFile(slices.Max(segments))
		require.NoError(t, err)
		return bytes.Count(log, []byte(key))
	}
	puts, txns := logged(u.t, "write-plain"), logged(u.t, "write-then")
	signal(leader, syscall.SIGSTOP)
	signal(bystander, syscall.SIGSTOP) // so that nobody is elected yet
	var writes sync.WaitGroup
	var put, txn error
	writes.Go(func() { _, put = etcd.Put(u.t.Context(), "write-plain", "value") })
	writes.Go(func() {
		written := clientv3.Compare(clientv3.Version("before"), ">", 0)
		_, txn = etcd.Txn(u.t.Context()).If(written).Then(clientv3.OpPut("write-then", "value")).Else(clientv3.OpPut("write-else", "value")).Commit()
	})
	time.Sleep(500 * time.Millisecond) // for them to reach the leader's socket
	u.run("sim", "lose-packets", leader.Machine, "--percent", "100")
	signal(leader, syscall.SIGCONT)
	u.eventually(func(t *assert.CollectT) {
		require.True(t, logged(t, "write-plain") > puts && logged(t, "write-then") > txns)
	})
	signal(leader, syscall.SIGSTOP)
	signal(bystander, syscall.SIGCONT)
	writes.Wait()
	require.NoError(u.t, put)
	if txn == nil {
		u.run("sim", "lose-packets", leader.Machine, "--percent", "0")
		signal(leader, syscall.SIGCONT)
		return false
	}
	require.ErrorContains(u.t, txn, "outcome is unknown", "its first proposal could take the other branch")
	return true
}

// A leader logs two writes and passes neither on. Their member proposes them again, and the override goes back to that leader.
func TestSalvagePrintsNoWriteAsLostWhoseFirstProposalWasKept(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 10s\nmirror: none\nrebalance: false\nclusters: [{name: shop, layout: [z0, z1, z2]}]")
	u.run("pause", "shop", "--reason", "so that no member is replaced")
	leader, followers, etcd := u.shopByRole()
	for tries := 1; !u.strandWrites(leader, followers[1], etcd); tries++ {
		require.Less(t, tries, 5, "the leader keeps passing the writes on")
		leader, followers, etcd = u.shopByRole()
	}
	u.put(etcd, "write-lost")

	for _, p := range followers {
		u.run("sim", "kill", p.Machine, "--volumes", "unreachable")
	}
	u.run("sim", "kill", leader.Machine) // only now, since its kernel then sends what was held up
	u.run("sim", "lose-packets", leader.Machine, "--percent", "0")
	u.run("sim", "revive", leader.Machine)
	u.run("resume", "shop")
	u.overrideShop()
	u.await(message.Healthy, 2)
	left, _ := u.contents("shop")
	require.Equal(t, map[string]string{"before": "value", "write-plain": "value", "write-then": "value"}, left)

	u.run("sim", "revive", "all")
	var out string
	var err error
	u.eventually(func(t *assert.CollectT) {
		out, err = u.try("salvage", "shop")
		require.Contains(t, out, "write-lost")
	})
	require.ErrorContains(t, err, "exit status 3", out)
	require.NotContains(t, out, "write-plain")
	require.Regexp(t, `"mayBeKept":true.*write-then`, out)
	require.NotRegexp(t, `"mayBeKept":true.*write-lost`, out)
}
