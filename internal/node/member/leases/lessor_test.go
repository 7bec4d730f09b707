package leases

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.uber.org/zap"

	"requorum/internal/node/member/proposing"
)

// etcd schedules another checkpoint for each one that it applies, and a renewal's own entry is one of those.
func TestRenewalsDoNotMultiplyALeasesCheckpoints(t *testing.T) {
	t.Parallel()
	const every, id, renewed = 2 * time.Second, 7, 5
	be := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	defer be.Close()
	etcds := lease.NewLessor(zap.NewNop(), be, membership.NewCluster(nil), lease.LessorConfig{CheckpointInterval: every})
	defer etcds.Stop()
	var logged atomic.Int64
	etcds.SetCheckpointer((&Lessor{Lessor: etcds}).checkpointBy(every, func() bool { return true }, func(_ context.Context, req *pb.LeaseCheckpointRequest) (err error) {
		logged.Add(int64(len(req.Checkpoints)))
		for _, c := range req.Checkpoints {
			err = errors.Join(err, etcds.Checkpoint(lease.LeaseID(c.ID), c.Remaining_TTL))
		}
		return err
	}))
	etcds.Promote(0)
	began := time.Now()
	_, err := etcds.Grant(id, 3600)
	require.NoError(t, err)
	for range renewed {
		require.NoError(t, etcds.Checkpoint(id, 0))
	}
	require.Eventually(t, func() bool { return logged.Load() >= 2 }, 2*soon, 50*time.Millisecond, "the checkpoints stopped")
	require.LessOrEqual(t, logged.Load(), int64(time.Since(began)/every))
}

func TestTheTimeLeftIsNegativeOnlyForALeaseThatHasGone(t *testing.T) {
	m := &Leases{lessor: new(Lessor)}
	for granted, want := range map[int64]int64{2: 0, 0: -1} {
		reply, err := m.trueTimeLeft(func(context.Context, any) (any, error) {
			return &pb.LeaseTimeToLiveResponse{GrantedTTL: granted, TTL: -1}, nil
		})(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, want, reply.(*pb.LeaseTimeToLiveResponse).TTL)
	}
}

// The race detector is the judge. A grant that an election has lost is checked again, beside its call.
func TestAGrantCanBeCheckedAgainAsItsCallEnds(t *testing.T) {
	m, checked := &Leases{lessor: &Lessor{bound: new(Bound)}}, make(chan error)
	_, err := m.WithinBound(func(ctx context.Context, _ any) (any, error) {
		go func() { checked <- proposing.CheckLast(ctx) }()
		return nil, context.DeadlineExceeded
	})(t.Context(), &pb.LeaseGrantRequest{TTL: 1})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, <-checked)
}
