package member

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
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

// dropsNothing is set in the environment of a lone leader, which might otherwise take a second without CPU for dropped proposals.
const dropsNothing = "TEST_DROPS_NOTHING"

func init() {
	if os.Getenv(dropsNothing) != "" {
		droppedAfter = time.Hour
	}
}

func TestWritersWaitForALeaderThatIsSlowToApply(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource).runWith(dropsNothing)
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
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go client.Txn(ctx).Then(clientv3.OpPut("k", "v"), long).Commit() //nolint:errcheck // it outlasts the test
	began := p.await(func(s message.MemberState) bool { return s.Toiling })

	const taken = mostUnapplied >> 20
	for range taken + 40 {
		go client.Put(ctx, "k", strings.Repeat("x", 1<<20)) //nolint:errcheck // so do these
	}
	p.await(func(s message.MemberState) bool { return s.Commit-began.Commit >= taken-1 })
	// No later write may get in. Some may be saved and not yet committed, so the log is read.
	for range 60 {
		go client.Put(ctx, "late", "v") //nolint:errcheck // and these
	}
	time.Sleep(2 * time.Second)
	p.kill()
	disk, err := etcddir.Read(p.dataDir())
	require.NoError(t, err)
	logged := map[string]int{}
	require.NoError(t, walfile.Locate(p.dataDir()).Entries(disk.Log.After(began.Applied), func(e walfile.Entry, _ []byte) error {
		logged[string(etcddb.Request(e).GetPut().GetKey())]++
		return nil
	}))
	require.GreaterOrEqual(t, logged["k"], taken-1)
	require.LessOrEqual(t, logged["k"], taken+1)
	require.Zero(t, logged["late"])
}

func TestProposalsCountBeforeTheyAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, data := unsaved{Node: swallower{}, unapplied: &unapplied{etcd: new(progress)}}, make([]byte, 1<<20)
		crowd := func() (admitted int) {
			ctx, cancel := context.WithTimeout(t.Context(), droppedAfter/2)
			defer cancel()
			for admitted < 1000 && u.Step(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Data: data}}}) == nil {
				admitted++
			}
			return admitted
		}
		u.beginSave()
		require.Equal(t, mostUnapplied>>20, crowd())
		time.Sleep(time.Minute)
		require.Zero(t, crowd(), "the disk is slow")
		u.endSave()
		require.Zero(t, crowd(), "that save began before they came")
		time.Sleep(droppedAfter)
		require.Equal(t, mostUnapplied>>20, crowd(), "Raft has dropped them")
	})
}
