package etcddir

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

func TestATailRevokesAKeyWhoseLeaseWasMissingAsAMemberDoes(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.stop()
	be := backend.NewDefaultBackend(zap.NewNop(), walfile.Locate(n.dir).DB())
	kv := mvcc.NewStore(zap.NewNop(), be, &lease.FakeLessor{}, mvcc.StoreConfig{})
	put := kv.Put([]byte("orphan"), nil, 7)
	require.NoError(t, kv.Close())
	require.NoError(t, be.Close())
	n.appendTail(asEntry(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 7, TTL: 600}}),
		asEntry(&pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 7}}))
	c, err := Place{Dir: n.dir}.Open(true)
	require.NoError(t, err)
	defer c.Close()

	path := filepath.Join(t.TempDir(), "settled.db")
	require.NoError(t, c.WriteSnapshot(path))
	db, err := etcddb.Read(path)
	require.NoError(t, err)
	require.EqualValues(t, put+1, db.Revision, "the deletion's")
}
