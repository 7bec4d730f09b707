package member

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/walfile"
)

type progress struct{ applied, committed uint64 }

func (p *progress) AppliedIndex() uint64   { return p.applied }
func (p *progress) CommittedIndex() uint64 { return p.committed }

func TestAFollowerRefusesEntriesOnlyWhileItsApplierHasTooMany(t *testing.T) {
	etcd, data := new(progress), make([]byte, 1<<20)
	u := unapplied{etcd: etcd}
	save := func(first, last uint64) {
		for i := first; i <= last; i++ {
			u.saved([]*raftpb.Entry{{Index: &i, Data: data}}, false)
		}
	}
	entries := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: make([]*raftpb.Entry, 1)}
	save(1, 100)
	require.False(t, u.refuses(entries), "a new leader's first entry is what commits them")
	etcd.committed = 100
	require.True(t, u.refuses(entries))
	require.False(t, u.refuses(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}))
	etcd.applied = 60
	require.False(t, u.refuses(entries))
	require.NoError(t, u.awaitRoom(t.Context()))

	save(101, 200)
	save(101, 101)
	require.NoError(t, u.awaitRoom(t.Context()), "a tail that was replaced is never applied")
	save(102, 200)
	etcd.committed = 300
	u.saved(nil, true)
	require.False(t, u.refuses(entries), "etcd counts a snapshot as applied only with the next entry")
}

func TestWritersWaitForALeaderThatIsSlowToApply(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	for batch := range 300 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(batch, "/", i), ""))
		}
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	long := clientv3.OpGet("", clientv3.WithPrefix(), clientv3.WithCountOnly())
	for range 3 {
		long = clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{long}, 40), nil)
	}
	ctx, cancel := context.WithCancel(c.bulkContext())
	defer cancel()
	send := func(op clientv3.Op) <-chan error {
		ended := make(chan error, 1)
		go func() { ended <- errOf(client.Do(ctx, op)) }()
		return ended
	}
	long = clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("k", "v"), long}, nil)
	var began message.MemberState
	ended := send(long)
	require.NoError(t, pace.Poll(ctx, func() (bool, error) {
		timedOut := len(ended) > 0
		if began = p.state(); timedOut && began.Commit == began.Applied { // before it was logged
			require.Error(t, <-ended)
			ended = send(long)
		}
		return began.Toiling, nil
	}))
	logged := func() (map[string]int, error) {
		disk, err := etcddir.Read(p.dataDir())
		if err != nil {
			return nil, err
		}
		puts := map[string]int{}
		return puts, walfile.Locate(p.dataDir()).Entries(disk.Log.After(began.Applied), func(e walfile.Entry, _ []byte) error {
			puts[string(etcddb.Request(e).GetPut().GetKey())]++
			return nil
		})
	}

	const taken = mostUnapplied >> 20
	large := clientv3.OpPut("k", strings.Repeat("x", 1<<20))
	for range taken + 40 {
		go func() {
			for <-send(large) != nil && pace.Sleep(ctx, 10*time.Second) { // as above
			}
		}()
	}
	// The commit index also counts the empty entries of a member that is slow, so the log is read.
	var puts map[string]int
	for puts["k"] < taken-1 {
		require.True(t, pace.Sleep(ctx, time.Second), "the log has only %v", puts)
		if p.state().Commit-began.Commit >= taken-1 {
			puts, _ = logged() // it may be writing
		}
	}
	for range 60 {
		send(clientv3.OpPut("late", "v"))
	}
	time.Sleep(2 * time.Second)
	p.kill()
	puts, err := logged()
	require.NoError(t, err)
	require.GreaterOrEqual(t, puts["k"], taken-1)
	require.LessOrEqual(t, puts["k"], taken+1)
	require.Zero(t, puts["late"])
}

// dropper returns a follower that drops every proposal, and has nothing to save.
func dropper(t *testing.T) raft.Node {
	const leader, term = uint64(3), uint64(2)
	node := raft.RestartNode(&raft.Config{
		ID: 2, Storage: raft.NewMemoryStorage(), ElectionTick: 2, HeartbeatTick: 1, MaxInflightMsgs: 1,
		DisableProposalForwarding: true, Logger: etcdserver.NewRaftLoggerZap(zap.NewNop()),
	})
	t.Cleanup(node.Stop)
	require.NoError(t, node.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(leader), Term: new(term)}))
	<-node.Ready()
	node.Advance()
	return node
}

func TestProposalsCountBeforeTheyAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, data := unsaved{Node: dropper(t), unapplied: &unapplied{etcd: new(progress)}}, make([]byte, 1<<20)
		crowd := func() (admitted int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for admitted < 1000 && u.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Data: data}}}) == nil {
				admitted++
			}
			return admitted
		}
		save := func() {
			require.Len(t, (<-u.Ready()).Messages, 1, "Raft is prompted once for each save")
			u.endSave()
			u.Advance()
		}
		require.Equal(t, mostUnapplied>>20, crowd())
		require.Zero(t, crowd(), "the disk is slow, or Raft's loop gets no CPU")
		save()
		require.Zero(t, crowd(), "that save may have begun before they came")
		save()
		require.Equal(t, mostUnapplied>>20, crowd(), "Raft has dropped them")
	})
}
