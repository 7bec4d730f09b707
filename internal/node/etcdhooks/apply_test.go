package etcdhooks

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

func TestAVettedEntryChangesNothingEvenAfterTheApplierIsReplaced(t *testing.T) {
	refused := errors.New("refused")
	s := serve(t, func(s *etcdserver.EtcdServer) {
		VetEntries(s, asItIs, func(r *pb.InternalRaftRequest) error {
			if string(r.GetPut().GetKey()) != "bad" {
				return nil
			}
			*field[apply.UberApplier](s, "uberApply") = s.NewUberApplier() // as an install does
			return refused
		}, func(*pb.InternalRaftRequest) {})
	})
	for range 2 {
		_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("bad")})
		require.ErrorIs(t, err, refused)
	}
	reply, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("good")})
	require.NoError(t, err)
	require.EqualValues(t, 2, reply.Header.Revision)
}

func TestNoCommitHasAPartOfACheckpoint(t *testing.T) {
	const leases, left = 25, 7
	var mu sync.Mutex
	commits := map[int]bool{} // by how many leases had the checkpoint
	s := serve(t, func(s *etcdserver.EtcdServer) {
		VetEntries(s, asItIs, func(*pb.InternalRaftRequest) error { return nil }, func(*pb.InternalRaftRequest) {})
		tx, hooks := s.Backend().BatchTx(), CommitHooks(s.Backend())
		tx.LockOutsideApply()
		defer tx.Unlock()
		*field[int](s.Backend(), "batchLimit") = 10
		etcds := *hooks
		*hooks = backend.NewHooks(func(tx backend.UnsafeReadWriter) {
			etcds.OnPreCommitUnsafe(tx)
			mu.Lock()
			defer mu.Unlock()
			commits[len(slices.DeleteFunc(schema.MustUnsafeGetAllLeases(tx), func(l *leasepb.Lease) bool { return l.RemainingTTL != left }))] = true
		})
	})
	require.Eventually(t, func() bool { return s.ClusterVersion() != nil }, time.Minute, time.Millisecond) // etcd saves none before
	checkpoints := []*pb.LeaseCheckpoint{{ID: leases + 1, Remaining_TTL: left}}                            // one that has ended
	for id := range int64(leases) {
		_, err := s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id + 1, TTL: 3600})
		require.NoError(t, err)
		checkpoints = append(checkpoints, &pb.LeaseCheckpoint{ID: id + 1, Remaining_TTL: left})
	}
	entry, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, LeaseCheckpoint: &pb.LeaseCheckpointRequest{Checkpoints: checkpoints}})
	require.NoError(t, err)
	require.NoError(t, (*RaftNode(s)).Propose(t.Context(), entry))
	_, err = s.Put(t.Context(), &pb.PutRequest{Key: []byte("after")})
	require.NoError(t, err)
	s.Backend().ForceCommit()

	mu.Lock()
	defer mu.Unlock()
	require.Equal(t, map[int]bool{0: true, leases: true}, commits)
}

func TestAWriteThatCrossesTheQuotaIsRefusedOnlyIfItChangedNothing(t *testing.T) {
	put := &pb.PutRequest{Key: []byte("k")}
	for name, write := range map[string]func(*etcdserver.EtcdServer) (any, error){
		"put": func(s *etcdserver.EtcdServer) (any, error) { return s.Put(t.Context(), put) },
		"txn": func(s *etcdserver.EtcdServer) (any, error) {
			return s.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}})
		},
		"grant": func(s *etcdserver.EtcdServer) (any, error) {
			return s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 3600})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serve(t, func(s *etcdserver.EtcdServer) {
				s.Cfg.QuotaBackendBytes = 1
				*field[apply.UberApplier](s, "uberApply") = s.NewUberApplier()
				VetEntries(s, asItIs, func(*pb.InternalRaftRequest) error { return nil }, func(*pb.InternalRaftRequest) {})
			})
			changes := func() int64 { return s.KV().Rev() - 1 + int64(len((*field[lease.Lessor](s, "lessor")).Leases())) }
			_, err := write(s)
			require.EqualValues(t, 1, changes())
			require.NoError(t, err)
			require.Eventually(t, func() bool { return len(s.Alarms()) == 1 }, time.Minute, time.Millisecond)
			_, err = write(s)
			require.ErrorIs(t, err, etcderrors.ErrNoSpace)
			require.EqualValues(t, 1, changes())
		})
	}
}

func asItIs(etcd apply.UberApplier) apply.UberApplier { return etcd }
