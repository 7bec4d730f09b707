package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/membershippb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

// rescued returns stock etcd, running on what a rescue makes of a stopped node.
func (n *node) rescued(t *testing.T) *node {
	log := n.read().Log
	c, err := Place{Dir: n.dir}.Open(true)
	require.NoError(t, err)
	defer c.Close()
	next := newNode(t, "b")
	require.NoError(t, c.Stage(next.dir, next.target(fleet.AsSource, 2, 1, log), log.Last.Index))
	require.NoError(t, Publish(next.dir))
	return next.start().ready()
}

func TestARescueKeepsAKeyThatOneTransactionDeletedAndPut(t *testing.T) {
	t.Parallel()
	for name, compact := range map[string]func(*node, int64){
		"the compaction is in the log": func(n *node, revision int64) {
			n.appendTail(asEntry(&pb.InternalRaftRequest{Compaction: &pb.CompactionRequest{Revision: revision}}))
		},
		"it has begun": func(n *node, revision int64) {
			be := backend.NewDefaultBackend(zap.NewNop(), DatabasePath(n.dir))
			mvcc.SetScheduledCompact(be.BatchTx(), revision)
			require.NoError(n.t, be.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := alone(t, "a")
			n.put("k", 1, 1)
			replaced, err := n.client.Txn(t.Context()).Then(clientv3.OpDelete("a", clientv3.WithFromKey()), clientv3.OpPut("k0", "new")).Commit()
			require.NoError(t, err)
			n.stop()
			compact(n, replaced.Header.Revision)

			n = n.rescued(t)
			_, err = n.client.Compact(t.Context(), replaced.Header.Revision, clientv3.WithCompactPhysical()) // which waits for any sweep
			require.Error(t, err)
			n.stop()
			require.Len(t, n.start().ready().get("k").Kvs, 1)
		})
	}
}

func TestARescueKeepsTheNameOfAStrangerFromStockEtcd(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.stop()
	named := &membershippb.ClusterMemberAttrSetRequest{Member_ID: 77, MemberAttributes: &membershippb.Attributes{Name: "stranger"}}
	n.appendTail(asEntry(&pb.InternalRaftRequest{ClusterMemberAttrSet: named}), putEntry("kept"))
	require.Len(t, n.rescued(t).get("kept").Kvs, 1)
}
