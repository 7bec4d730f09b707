package etcddir

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

func TestAnEntryThatEndsEtcdChangesNothingInADirectoryForStockEtcd(t *testing.T) {
	t.Parallel()
	deleteThenKeep := []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("kept"), IgnoreValue: true}}},
	}
	harmless := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("kept too")}}}}
	n := alone(t, "a")
	n.stop()
	log := n.appendTail(putEntry("kept"),
		asEntry(&pb.InternalRaftRequest{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: strings.Repeat("n", 40_000)}}),
		asEntry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: deleteThenKeep}}),
		asEntry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: harmless, Failure: deleteThenKeep}}),
		putEntry("kept last")).Log
	c, err := Place{Dir: n.dir}.Open(true)
	require.NoError(t, err)
	defer c.Close()

	require.NoError(t, c.writeSnapshot(filepath.Join(t.TempDir(), "imported.db"), etcddb.Settlement{}, copyFile))

	rescued := newNode(t, "b")
	require.NoError(t, c.Stage(rescued.dir, rescued.target(fleet.AsSource, 2, 1, log), log.Last.Index))
	require.NoError(t, Publish(rescued.dir))
	require.EqualValues(t, 3, rescued.start().ready().get("kept").Count)
}
