package adopter

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestACopyThatIsApplyingItsLastEntryDoesNotDiffer(t *testing.T) {
	t.Parallel()
	s := followerOf(t, adoption.Reach{Index: 100, Revision: 51})
	for _, at := range []adoption.Reach{{Index: 98, Revision: 50}, {Index: 100, Revision: 50}, {Index: 100, Revision: 51}} {
		s.states <- api.CopyState{Copy: &adoption.Copy{At: fleet.Position{Term: 2, Index: at.Index}}, Revision: at.Revision}
	}
	for ctx, err := patient(t), errWaiting; err != nil; { // a stand-in that is slow counts as silent
		err = s.awaitFed(ctx, s.cached("shop").Record)
		require.NoError(t, ctx.Err())
		require.False(t, errors.As(err, new(fatal)), err)
	}
}

// balanced is one URL at which a leader answers, and then a member that lags.
type balanced struct {
	pb.UnimplementedMaintenanceServer
	barrierAt, statusAt atomic.Uint64
}

func (b *balanced) Alarm(context.Context, *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	return &pb.AlarmResponse{Header: &pb.ResponseHeader{MemberId: b.barrierAt.Load()}}, nil
}

func (b *balanced) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: b.statusAt.Load()}}, nil
}

func TestTwoOldMembersAtOneURLAreNotTakenForOne(t *testing.T) {
	t.Parallel()
	server, l, url := grpc.NewServer(), listen(t), new(balanced)
	pb.RegisterMaintenanceServer(server, url)
	go func() { _ = server.Serve(l) }() // until it is stopped
	defer server.Stop()
	old := newOldCluster(adoption.Source{Endpoints: []string{fmt.Sprint("http://", l.Addr())}}, 0)
	defer old.close()
	client, err := old.any()
	require.NoError(t, err)
	leader := oldMember{StatusResponse: &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 1}}, client: client}
	for at, want := range map[[2]uint64]error{{1, 1}: nil, {1, 2}: errAnotherMember, {2, 1}: errAnotherMember} {
		url.barrierAt.Store(at[0])
		url.statusAt.Store(at[1])
		var err error
		require.Eventually(t, func() bool { // a call may time out
			_, err = leader.barrier(t.Context())
			return err == nil || errors.Is(err, errAnotherMember)
		}, adoption.Patience, reviewEvery)
		require.Equal(t, want, err, at)
	}
}
