package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

func TestAServerCanBootWithoutReadingItsKeysAndTakeAnotherStore(t *testing.T) {
	c := configOfOne(t)
	first, err := NewServer(c)
	require.NoError(t, err)
	Start(first)
	<-first.ReadyNotify()
	for range 3 {
		must[*pb.PutResponse](t)(first.Put(t.Context(), &pb.PutRequest{Key: []byte("k")}))
	}
	first.HardStop()

	c.AutoCompactionMode, c.AutoCompactionRetention = v3compactor.ModePeriodic, 100*time.Millisecond
	s, err := NewServerWithoutKeys(c)
	require.NoError(t, err)
	require.EqualValues(t, 1, s.KV().Rev(), "etcd's store read the keys")
	store := mvcc.New(s.Logger(), s.Backend(), *Lessor(s), mvcc.StoreConfig{})
	require.NoError(t, UseStore(s, store))
	UseBackend(s, s.Backend(), nil)
	Start(s)
	defer s.HardStop()
	<-s.ReadyNotify()

	must[*pb.PutResponse](t)(s.Put(t.Context(), &pb.PutRequest{Key: []byte("k")}))
	_, revision, err := (*field[etcdserver.Hasher](s, "corruptionChecker", "hasher")).HashByRev(0)
	require.NoError(t, err)
	require.EqualValues(t, 5, revision)
	require.Eventually(t, func() bool { return store.FirstRev() == 5 }, time.Minute, 10*time.Millisecond, "nothing compacts it")
	snapshot := s.Backend().Snapshot()
	defer snapshot.Close()
	_, tx := SnapshotFile(snapshot)
	require.Equal(t, (*bbolt.Bucket)(nil), tx.Bucket([]byte(emptyName)))
}
