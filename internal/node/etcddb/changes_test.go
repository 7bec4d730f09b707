package etcddb

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

func TestALargeDeletionIsSentAsRangesThatSpareOtherKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	be := backend.NewDefaultBackend(zap.NewNop(), path)
	kv := mvcc.NewStore(zap.NewNop(), be, new(lease.FakeLessor), mvcc.StoreConfig{})
	key := func(i int) []byte { return fmt.Appendf(nil, "%04d%1000s", i, "") }
	for i := range 2000 {
		kv.Put(key(i), nil, lease.NoLease)
	}
	_, since := kv.DeleteRange(key(500), nil)
	txn := kv.Write(traceutil.TODO())
	txn.DeleteRange(key(0), key(1000))
	txn.DeleteRange(key(1001), key(1999))
	txn.End()
	require.NoError(t, kv.Close())
	require.NoError(t, be.Close())

	var ranges []string
	require.NoError(t, ChangesSince(path, Since{Revision: fleet.Revision(since)}, func(r *pb.InternalRaftRequest) error {
		for _, op := range r.Txn.Success {
			ranges = append(ranges, string(op.GetRequestDeleteRange().Key), string(op.GetRequestDeleteRange().RangeEnd))
		}
		return nil
	}))
	require.Equal(t, 4, len(ranges))
	require.Equal(t, []string{string(key(0)), string(key(999)) + "\x00", string(key(1001)), string(key(1998)) + "\x00"}, ranges)
}

func TestACopyThatFellBehindLearnsThatAuthIsOn(t *testing.T) {
	for _, enabled := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "db")
		be := backend.NewDefaultBackend(zap.NewNop(), path)
		users := schema.NewAuthBackend(zap.NewNop(), be)
		users.CreateAuthBuckets()
		tx := users.BatchTx()
		tx.Lock()
		tx.UnsafeSaveAuthEnabled(enabled)
		tx.Unlock()
		require.NoError(t, be.Close())

		var told bool
		require.NoError(t, ChangesSince(path, Since{Revision: 1}, func(r *pb.InternalRaftRequest) error {
			told = told || r.AuthEnable != nil
			return nil
		}))
		require.Equal(t, enabled, told)
	}
}
