package leases

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

func TestALeaseIsRenewedEarlyForAsLongAsItsRenewalWaits(t *testing.T) {
	t.Parallel()
	var renewed atomic.Int64
	s := &earlyRenewals{ServerStream: livegate.StreamIn(t.Context(), nil), unanswered: map[int64]*unanswered{}}
	s.extend = func(context.Context, lease.LeaseID) (time.Duration, api.Uptime) {
		return time.Duration(renewed.Add(1)-1) * time.Second, 0 // the first fails
	}
	s.noteRequest(1, nil)
	require.Eventually(t, func() bool { return renewed.Load() >= 3 }, soon, 10*time.Millisecond)
}

func TestARenewalThatWasHeldUpForItsWholeTTLIsRefused(t *testing.T) {
	s := &earlyRenewals{ServerStream: livegate.StreamIn(t.Context(), nil), unanswered: map[int64]*unanswered{}}
	s.extend = func(context.Context, lease.LeaseID) (time.Duration, api.Uptime) { return 0, 0 }
	s.noteRequest(1, nil)
	s.noteRenewed(1, api.Now().Add(-2*time.Second))
	require.Equal(t, codes.Unavailable, status.Code(s.SendMsg(&pb.LeaseKeepAliveResponse{ID: 1, TTL: 2})))
}

func TestTheDelayOfAReplyComesOffItsTTL(t *testing.T) {
	left, err := ttlLeft(3600, api.Now().Add(-5*time.Second))
	require.NoError(t, err)
	require.LessOrEqual(t, left, int64(3595))
}

// deposedOnce answers its first renewal as etcd does at a leader that has just been deposed.
type deposedOnce struct {
	pb.LeaseServer
	knows bool
}

func (d *deposedOnce) LeaseKeepAlive(s pb.Lease_LeaseKeepAliveServer) error {
	if d.knows {
		return s.Send(&pb.LeaseKeepAliveResponse{TTL: 60})
	}
	d.knows = true
	return errDeposed
}

func TestARenewalThatAnElectionOvertakesIsMadeAgain(t *testing.T) {
	r := oneRenewal{ctx: t.Context()}
	r.renewBy(new(deposedOnce), api.Now)
	require.NoError(t, r.err)
	require.EqualValues(t, 60, r.reply.TTL)
}
