package gate

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/api"
)

// cluster always has heartbeats. Whether it can commit is up to the test.
type cluster struct {
	barrier  func(context.Context) error
	barriers atomic.Int64
	deposed  bool
}

func (*cluster) Voter() bool                     { return true }
func (*cluster) HasLeader() bool                 { return true }
func (*cluster) ReadIndex(context.Context) error { return nil }

func (c *cluster) InTerm() bool { return !c.deposed }

func (c *cluster) Barrier(ctx context.Context) error {
	c.barriers.Add(1)
	return c.barrier(ctx)
}

func commits(context.Context) error { return nil }

func detached(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func leased(c *cluster) *Gate {
	g := New(c, api.Now())
	g.Extend(api.Now().Add(time.Hour))
	return g
}

func answer(context.Context, any) (any, error) { return "answer", nil }

func TestHeartbeatsProveNothing(t *testing.T) {
	t.Parallel()
	g := leased(&cluster{barrier: detached})
	g.proof.record(api.Now().Add(-Window))
	reply, err := g.Unary(t.Context(), &pb.RangeRequest{}, nil, answer)
	require.Nil(t, reply)
	require.ErrorContains(t, err, errNoQuorum.Error())
}

func TestAProofAgesFromItsProposal(t *testing.T) {
	t.Parallel()
	g := leased(&cluster{barrier: detached})
	_, err := g.Unary(t.Context(), &pb.PutRequest{}, nil, func(context.Context, any) (any, error) {
		time.Sleep(Window) // committed at once, and then paused
		return nil, nil
	})
	require.NoError(t, err)
	require.ErrorIs(t, g.Enter(t.Context()), errNoQuorum)
}

func TestAReadIsCheckedAgainBeforeItsReply(t *testing.T) {
	t.Parallel()
	var cut atomic.Bool
	g := leased(&cluster{barrier: func(context.Context) error {
		if cut.Load() {
			return errors.New("file too large")
		}
		return nil
	}})
	reply, err := g.Unary(t.Context(), &pb.RangeRequest{}, nil, func(context.Context, any) (any, error) {
		cut.Store(true)
		time.Sleep(Window + time.Millisecond)
		return "stale", nil
	})
	require.Nil(t, reply)
	require.ErrorContains(t, err, errNoQuorum.Error())
}

func TestAWriteThatOutlivesTheLeaseIsNeitherAcknowledgedNorSentAgain(t *testing.T) {
	t.Parallel()
	g := leased(&cluster{barrier: commits})
	reply, err := g.Unary(t.Context(), &pb.PutRequest{}, nil, func(context.Context, any) (any, error) {
		g.lease.at.Store(int64(api.Now()))
		return "done", nil
	})
	require.Nil(t, reply)
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.NotErrorIs(t, err, errNotSent)

	_, err = g.Unary(t.Context(), &pb.PutRequest{}, nil, answer)
	require.ErrorIs(t, err, errNotSent)
}

func TestAWriteThatWasPausedAfterItsCommitNeedsANewOne(t *testing.T) {
	t.Parallel()
	paused := func(context.Context, any) (any, error) {
		time.Sleep(api.ProofLife + time.Millisecond)
		return "done", nil
	}
	var both sync.WaitGroup
	both.Go(func() {
		_, err := leased(&cluster{barrier: commits}).Unary(t.Context(), &pb.PutRequest{}, nil, paused)
		assert.NoError(t, err)
	})
	reply, err := leased(&cluster{barrier: detached}).Unary(t.Context(), &pb.PutRequest{}, nil, paused)
	both.Wait()
	require.Nil(t, reply, "an override may have given it up")
	require.ErrorContains(t, err, "outcome is unknown")
}

func TestAWriteFromAnEarlierTermNeedsALaterCommit(t *testing.T) {
	t.Parallel()
	_, err := leased(&cluster{barrier: commits, deposed: true}).Unary(t.Context(), &pb.PutRequest{}, nil, answer)
	require.NoError(t, err)
	_, err = leased(&cluster{barrier: detached, deposed: true}).Unary(t.Context(), &pb.PutRequest{}, nil, answer)
	require.ErrorContains(t, err, "outcome is unknown")
}

func TestNoLeaseOpensAGateBeforeItsTime(t *testing.T) {
	t.Parallel()
	notBefore := api.Now().Add(Window)
	g := New(&cluster{barrier: commits}, notBefore)
	g.Extend(api.Now().Add(time.Hour))
	require.NoError(t, g.Await(t.Context(), time.Minute))
	require.GreaterOrEqual(t, api.Now(), notBefore)
}

func TestReadersShareBarriersEvenWhenCommitsAreSlowerThanTheWindow(t *testing.T) {
	t.Parallel()
	c := &cluster{barrier: func(context.Context) error {
		time.Sleep(2 * Window)
		return nil
	}}
	g, start := leased(c), time.Now()
	var readers sync.WaitGroup
	for range 1000 {
		readers.Go(func() { assert.NoError(t, g.Enter(t.Context())) })
	}
	readers.Wait()
	require.LessOrEqual(t, c.barriers.Load(), int64(time.Since(start)/retryEvery)+2)
}

func TestALostBarrierIsSentAgain(t *testing.T) {
	t.Parallel()
	var sent atomic.Bool
	g := leased(&cluster{barrier: func(ctx context.Context) error {
		if sent.Swap(true) {
			return nil
		}
		return detached(ctx)
	}})
	require.NoError(t, g.Enter(t.Context()))
}

type sink struct {
	grpc.ServerStream
	sent []any
}

func (*sink) Context() context.Context { return context.Background() }

func (s *sink) SendMsg(m any) error {
	s.sent = append(s.sent, m)
	return nil
}

func TestAStreamSendsNothingAfterARefusal(t *testing.T) {
	t.Parallel()
	g, client := leased(&cluster{barrier: commits}), &sink{}
	err := g.Stream(nil, client, nil, func(_ any, s grpc.ServerStream) error {
		require.NoError(t, s.SendMsg(1))
		g.lease.at.Store(0)
		require.Error(t, s.SendMsg(2))
		g.Extend(api.Now().Add(time.Hour))
		require.Error(t, s.SendMsg(3))
		return nil
	})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Equal(t, []any{1}, client.sent)
}

func TestASilentStreamEndsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	err := leased(&cluster{barrier: detached}).Stream(nil, &sink{}, nil, func(_ any, s grpc.ServerStream) error {
		<-s.Context().Done()
		return s.Context().Err()
	})
	require.ErrorContains(t, err, errNoQuorum.Error())
}

func TestABarStopsAReplyThatIsUnderWay(t *testing.T) {
	t.Parallel()
	g := leased(&cluster{barrier: commits})
	reply, err := g.Unary(t.Context(), &pb.PutRequest{}, nil, func(context.Context, any) (any, error) {
		g.Rule(1)
		return "the previous value", nil
	})
	require.Nil(t, reply)
	require.ErrorContains(t, err, "outcome is unknown")
}
