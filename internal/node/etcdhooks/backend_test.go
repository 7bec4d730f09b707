package etcdhooks

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// watched notes the buckets that are written through it.
type watched struct {
	backend.Backend
	written [100]atomic.Bool
}

type watchedTx struct {
	backend.BatchTx
	w *watched
}

func (w *watched) BatchTx() backend.BatchTx { return watchedTx{w.Backend.BatchTx(), w} }

func (t watchedTx) UnsafePut(b backend.Bucket, key, value []byte) {
	t.w.written[b.ID()].Store(true)
	t.BatchTx.UnsafePut(b, key, value)
}

func (t watchedTx) UnsafeSeqPut(b backend.Bucket, key, value []byte) {
	t.w.written[b.ID()].Store(true)
	t.BatchTx.UnsafeSeqPut(b, key, value)
}

func must[T any](t *testing.T) func(T, error) {
	return func(_ T, err error) { require.NoError(t, err) }
}

// The same after an install takes two servers, and is tested with real members.
func TestEveryPartWritesThroughTheBackendThatItIsGiven(t *testing.T) {
	w, ctx := new(watched), t.Context()
	s := serve(t, func(s *etcdserver.EtcdServer) {
		w.Backend = s.Backend()
		require.NoError(t, errors.Join(s.KV().Close(), UseStore(s, mvcc.New(s.Logger(), w, *Lessor(s), mvcc.StoreConfig{}))))
		UseBackend(s, w, nil)
	})
	require.Same(t, w, s.Backend())
	must[*pb.PutResponse](t)(s.Put(ctx, &pb.PutRequest{Key: []byte("k")}))
	must[*pb.LeaseGrantResponse](t)(s.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 60}))
	must[*pb.AuthRoleAddResponse](t)(s.RoleAdd(ctx, &pb.AuthRoleAddRequest{Name: "r"}))
	must[[]*membership.Member](t)(s.AddMember(ctx, *membership.NewMemberAsLearner("two", types.MustNewURLs([]string{"http://127.0.0.1:2"}), "", nil)))
	must[*pb.AlarmResponse](t)(s.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	for _, b := range []backend.Bucket{schema.Key, schema.Lease, schema.Auth, schema.AuthRoles, schema.Members, schema.Alarm} {
		require.True(t, w.written[b.ID()].Load(), b.String())
	}
	// etcd answers a call before it notes the entry as applied.
	require.Eventually(t, func() bool { return s.AppliedIndex() == ConsistentIndex(s).ConsistentIndex() }, time.Minute, time.Millisecond)
}

func TestACommitCallsTheHookAndASnapshotShowsItsFile(t *testing.T) {
	var commits atomic.Int64
	s := serve(t, func(s *etcdserver.EtcdServer) {
		*CommitHooks(s.Backend()) = backend.NewHooks(func(backend.UnsafeReadWriter) { commits.Add(1) })
	})
	snapshot := s.Backend().Snapshot()
	defer snapshot.Close()
	require.Positive(t, commits.Load())
	file, tx := SnapshotFile(snapshot)
	require.Equal(t, s.Cfg.BackendPath(), file.Name())
	require.Equal(t, snapshot.Size(), tx.Size())
}

func TestNothingIsJudgedBetweenASnapshotsKeysAndItsUsers(t *testing.T) {
	s := serve(t, func(s *etcdserver.EtcdServer) {
		UseBackend(s, s.Backend(), func(raw backend.Backend) backend.Backend { return raw })
	})
	require.Zero(t, Installs(s))
	(*Lessor(s)).Recover(s.Backend(), nil)
	counted := make(chan uint64)
	go func() { counted <- Installs(s) }()
	select {
	case <-counted:
		t.Fatal("the install has not ended")
	case <-time.After(100 * time.Millisecond):
	}
	(*Transport(s)).RemoveAllPeers()
	require.EqualValues(t, 1, <-counted)
}
