package leases

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// laggingLog is a leader's log, which is applied only when it is told to be.
type laggingLog struct {
	t       *testing.T
	order   Order
	lessor  *Lessor
	pending [][]byte
	// noted is the sum of the checkpoints that met a lease.
	noted int64
}

// noKeys stands in for the store, in which a revocation deletes keys.
type noKeys struct{ backend.BatchTx }

func lockedBatch(be backend.Backend) noKeys {
	be.BatchTx().Lock()
	return noKeys{be.BatchTx()}
}

func (noKeys) DeleteRange(_, _ []byte) (int64, int64) { return 0, 0 }
func (n noKeys) End()                                 { n.Unlock() }

func newLaggingLog(t *testing.T) *laggingLog {
	be := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	etcds := lease.NewLessor(zap.NewNop(), be, membership.NewCluster(nil), lease.LessorConfig{})
	t.Cleanup(func() { etcds.Stop(); _ = be.Close() })
	etcds.SetRangeDeleter(func() lease.TxnDelete { return lockedBatch(be) })
	etcds.Promote(0)
	l := &laggingLog{t: t, lessor: &Lessor{Lessor: etcds, term: 1, doomed: map[*lease.Lease]bool{}}}
	l.order.Barrier = l.apply
	return l
}

// propose logs a request in its turn, if it still stands then. That check may amend it.
func (l *laggingLog) propose(r *pb.InternalRaftRequest, stands func() bool) {
	require.NoError(l.t, l.order.InTurn(l.t.Context(), l.encode(r), func(context.Context) error {
		if stands() {
			l.pending = append(l.pending, l.encode(r))
		}
		return nil
	}))
}

func (l *laggingLog) apply(context.Context) error {
	for _, data := range l.pending {
		r := new(pb.InternalRaftRequest)
		require.NoError(l.t, proto.Unmarshal(data, r))
		if r.LeaseGrant != nil {
			_, _ = l.lessor.Grant(lease.LeaseID(r.LeaseGrant.ID), r.LeaseGrant.TTL)
		} else if r.LeaseRevoke != nil {
			_ = l.lessor.Revoke(lease.LeaseID(r.LeaseRevoke.ID))
		}
		for _, c := range r.LeaseCheckpoint.GetCheckpoints() {
			if l.lessor.Lookup(lease.LeaseID(c.ID)) != nil {
				l.noted += c.Remaining_TTL
			}
		}
	}
	l.pending = nil
	return nil
}

func (l *laggingLog) encode(r *pb.InternalRaftRequest) []byte {
	r.Header = &pb.RequestHeader{ID: 1}
	data, err := proto.Marshal(r)
	require.NoError(l.t, err)
	return data
}

func TestAnOldLeasesEndOrCheckpointMeetsNoNewLeaseWithItsID(t *testing.T) {
	t.Parallel()
	const id = 7
	revoke := func(id int64) *pb.InternalRaftRequest {
		return &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: id}}
	}
	direct := func(l *laggingLog, r *pb.InternalRaftRequest) { l.propose(r, func() bool { return true }) }
	own := func(l *laggingLog, r *pb.InternalRaftRequest) {
		l.propose(r, func() bool { return l.lessor.TermFor(r) != 0 })
	}
	amongMany := func(l *laggingLog, r *pb.InternalRaftRequest) {
		for other := range int64(maxRevoked) {
			direct(l, revoke(id+1+other))
		}
		direct(l, r)
	}
	for name, by := range map[string]struct {
		revoke, grant func(*laggingLog, *pb.InternalRaftRequest)
	}{"direct": {direct, direct}, "twice": {own, direct}, "among many": {amongMany, direct}} {
		t.Run(name, func(t *testing.T) {
			l := newLaggingLog(t)
			old, err := l.lessor.Grant(id, 60)
			require.NoError(t, err)
			l.lessor.served, l.lessor.noting = time.Now().Add(time.Minute), map[lease.LeaseID]*lease.Lease{id: old}
			by.revoke(l, revoke(id))
			by.grant(l, &pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: 600}})
			for range 2 { // before the grant is applied, and after
				own(l, &pb.InternalRaftRequest{LeaseCheckpoint: &pb.LeaseCheckpointRequest{Checkpoints: []*pb.LeaseCheckpoint{{ID: id, Remaining_TTL: 3}}}})
				own(l, revoke(id))
				require.NoError(t, l.apply(t.Context()))
				require.Zero(t, l.noted, "the new lease has the old one's time")
				require.NotNil(t, l.lessor.Lookup(id), "the new lease was revoked")
			}
		})
	}
}
