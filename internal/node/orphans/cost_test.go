package orphans

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

type countedKV struct {
	mvcc.KV
	rows int
}

func (c *countedKV) Range(ctx context.Context, key, end []byte, o mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	found, err := c.KV.Range(ctx, key, end, o)
	if err == nil {
		c.rows += len(found.KVs)
	}
	return found, err
}

func TestManyGrantsOfMissingLeasesReadTheKeysOnce(t *testing.T) {
	const keys, grants = 5000, 100
	lg := zap.NewNop()
	be := backend.NewDefaultBackend(lg, filepath.Join(t.TempDir(), "db"))
	defer be.Close()
	first := mvcc.NewStore(lg, be, &lease.FakeLessor{}, mvcc.StoreConfig{})
	for i := range keys {
		first.Put(fmt.Append(nil, i), nil, lease.LeaseID(1+i%grants))
	}
	require.NoError(t, first.Close())
	be.ForceCommit()

	lessor, missing := lease.NewLessor(lg, be, membership.NewCluster(lg), lease.LessorConfig{}), new(Leases)
	defer lessor.Stop()
	kv := &countedKV{KV: mvcc.NewStore(lg, be, lessor, mvcc.StoreConfig{})}
	for id := range lease.LeaseID(grants) {
		missing.Note(id + 1)
	}
	defer kv.Close()
	began := time.Now()
	for id := range lease.LeaseID(grants) {
		want := keys / grants
		if id++; id == grants { // after the keys were read
			kv.Put(fmt.Append(nil, grants-1), nil, lease.NoLease)
			want--
		}
		granted, err := lessor.Grant(id, 60)
		require.NoError(t, err)
		require.NoError(t, missing.Adopt(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: int64(id)}}, kv, lessor))
		require.Len(t, granted.Keys(), want)
	}
	t.Logf("%d rows were read in %v", kv.rows, time.Since(began))
	require.LessOrEqual(t, kv.rows, 2*keys)
}
