package member

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// standIn is an etcd that always has a leader. Its machine's clock stands still.
type standIn struct {
	// A barrier takes commitTime, unless it is one of the first that are lost, or the member is detached.
	commitTime                        time.Duration
	lost, barriers                    atomic.Int64
	detached, deposed, barred, lapsed atomic.Bool
	// matching, if set, is the wait for another voter's mark.
	matching func(context.Context) error
}

func (e *standIn) View() gate.View {
	v := gate.View{Generation: 1, Voter: true, Leader: true, Barred: e.barred.Load()}
	if e.lapsed.Load() {
		v.Now = api.Now().Add(time.Hour)
	}
	return v
}

func (e *standIn) Terms() gate.Terms {
	if e.deposed.Load() {
		return gate.Terms{Applied: 1, Current: 2}
	}
	return gate.Terms{Applied: 2, Current: 2}
}

func (e *standIn) AwaitMatch(ctx context.Context, _ any) error {
	if e.matching != nil {
		return e.matching(ctx)
	}
	return nil
}

func (e *standIn) Confirm(ctx context.Context) error { return e.CommitNothing(ctx) }

func (e *standIn) CommitNothing(ctx context.Context) error {
	if e.barriers.Add(1) <= e.lost.Load() || e.detached.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(e.commitTime)
	e.deposed.Store(false)
	return nil
}

// withGate runs a test in virtual time, on a leased gate.
func withGate(t *testing.T, test func(*testing.T, *livegate.Gate, *standIn)) {
	synctest.Test(t, func(t *testing.T) {
		e := &standIn{commitTime: time.Millisecond}
		g := livegate.New(e)
		require.NoError(t, g.Grant(1, api.Now(), time.Hour))
		test(t, g, e)
		time.Sleep(2 * gate.RoundTimeout)
		before := e.barriers.Load()
		time.Sleep(time.Minute)
		require.Equal(t, before, e.barriers.Load(), "barriers go on with nobody waiting")
	})
}

// during is a handler that answers after something has happened.
func during(happen ...*atomic.Bool) grpc.UnaryHandler {
	return func(context.Context, any) (any, error) {
		for _, h := range happen {
			h.Store(true)
		}
		return "answer", nil
	}
}

func TestACommitJustBeforeAReadProvesNothing(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		require.NoError(t, errOf(g.Unary(t.Context(), &pb.PutRequest{}, nil, during(&e.detached))))
		require.Zero(t, e.barriers.Load(), "a write is its own round")
		reply, err := g.Unary(t.Context(), &pb.RangeRequest{}, nil, during())
		require.Nil(t, reply)
		require.ErrorContains(t, err, gate.ErrNoQuorum.Error())
		err = errOf(g.Unary(t.Context(), &pb.PutRequest{}, nil, func(context.Context, any) (any, error) { return nil, rpctypes.ErrGRPCNoSpace }))
		require.ErrorContains(t, err, "outcome is unknown", "a refusal from etcd's own state is a read")
	})
}

func TestEveryReplyIsCheckedAgainBeforeItLeaves(t *testing.T) {
	for _, req := range []any{&pb.RangeRequest{}, &pb.PutRequest{}} {
		for why, trouble := range map[error]func(*standIn) grpc.UnaryHandler{
			gate.ErrNoLease:  func(e *standIn) grpc.UnaryHandler { return during(&e.lapsed) },
			gate.ErrBarred:   func(e *standIn) grpc.UnaryHandler { return during(&e.barred) },
			gate.ErrNoQuorum: func(e *standIn) grpc.UnaryHandler { return during(&e.deposed, &e.detached) },
		} {
			withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
				reply, err := g.Unary(t.Context(), req, nil, trouble(e))
				require.Nil(t, reply)
				require.Equal(t, codes.Unavailable, status.Code(err))
				require.ErrorContains(t, err, why.Error())
				require.NotErrorIs(t, err, livegate.ErrNotSent)
			})
		}
		withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
			require.NoError(t, errOf(g.Unary(t.Context(), req, nil, during(&e.deposed))), "it stands if a later entry does")
			e.lapsed.Store(true)
			require.ErrorIs(t, errOf(g.Unary(t.Context(), &pb.PutRequest{}, nil, during())), livegate.ErrNotSent)
		})
	}
}

func TestReadersShareBarriersAndALostOneIsSentAgain(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		e.lost.Store(2)
		var readers sync.WaitGroup
		for range 1000 {
			readers.Go(func() { assert.NoError(t, g.Enter(t.Context())) })
		}
		readers.Wait()
		require.EqualValues(t, 3, e.barriers.Load())
	})
}

func TestAReadDoesNotWaitOutTheBarrierBeforeItsOwn(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		const rounds, readers = 10, 1000
		e.commitTime = 8 * time.Millisecond
		require.NoError(t, g.Enter(t.Context()))
		var all sync.WaitGroup
		for range readers {
			time.Sleep(rounds * e.commitTime / readers)
			all.Go(func() {
				began := time.Now()
				assert.NoError(t, g.Enter(t.Context()))
				assert.LessOrEqual(t, time.Since(began), e.commitTime+e.commitTime/gate.Overlapping)
			})
		}
		all.Wait()
		require.LessOrEqual(t, e.barriers.Load(), int64((rounds+1)*gate.Overlapping))
	})
}

func TestAReadOutlastsCommitsThatAreSlowerThanTheRetries(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		e.commitTime = 10 * gate.RetryEvery
		require.NoError(t, g.Enter(t.Context()))
	})
}

// caller is the client's end of a stream, with so many renewals on their way.
type caller struct {
	grpc.ServerStream
	renewals int64
	taken    atomic.Int64
	sent     []any
}

func (*caller) Context() context.Context { return context.Background() }

func (c *caller) RecvMsg(m any) error {
	if c.taken.Load() == c.renewals {
		return io.EOF
	}
	m.(*pb.LeaseKeepAliveRequest).ID = c.taken.Add(1)
	return nil
}

func (c *caller) SendMsg(m any) error {
	c.sent = append(c.sent, m)
	return nil
}

func TestRenewalsOnOneStreamShareTheirRounds(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		client := &caller{renewals: 20_000}
		require.NoError(t, g.Stream(nil, client, nil, func(_ any, s grpc.ServerStream) error {
			for id := range client.renewals {
				var renewal pb.LeaseKeepAliveRequest
				require.NoError(t, s.RecvMsg(&renewal))
				require.Equal(t, id+1, renewal.ID)
				require.LessOrEqual(t, client.taken.Load()-id, int64(livegate.AheadBytes/livegate.RequestBytes))
			}
			require.ErrorIs(t, s.RecvMsg(&pb.LeaseKeepAliveRequest{}), io.EOF)
			return nil
		}))
		require.Less(t, e.barriers.Load(), int64(20))
	})
}

func TestARequestOnAStreamNeedsARoundAndAnEventDoesNot(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		require.NoError(t, g.Enter(t.Context()))
		e.detached.Store(true)
		err := g.Stream(nil, &caller{renewals: 1}, nil, func(_ any, s grpc.ServerStream) error {
			require.NoError(t, s.SendMsg(1))
			return s.RecvMsg(&pb.LeaseKeepAliveRequest{})
		})
		require.ErrorContains(t, err, gate.ErrNoQuorum.Error())
	})
}

func TestAStreamSendsNothingAfterARefusal(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		client := &caller{}
		err := g.Stream(nil, client, nil, func(_ any, s grpc.ServerStream) error {
			require.NoError(t, s.SendMsg(1))
			e.lapsed.Store(true)
			require.Error(t, s.SendMsg(2))
			e.lapsed.Store(false)
			require.Error(t, s.SendMsg(3))
			return nil
		})
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.Equal(t, []any{1}, client.sent)
	})
}

func TestASilentStreamEndsWithoutAQuorum(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		var cut time.Time
		err := g.Stream(nil, &caller{}, nil, func(_ any, s grpc.ServerStream) error {
			time.Sleep(time.Minute)
			require.NoError(t, s.Context().Err())
			require.LessOrEqual(t, e.barriers.Load(), int64(11))
			e.detached.Store(true)
			cut = time.Now()
			<-s.Context().Done()
			return s.Context().Err()
		})
		require.ErrorContains(t, err, gate.ErrNoQuorum.Error())
		require.Less(t, time.Since(cut), 10*time.Second)
	})
}

func TestASlowClusterIsGivenNoMoreBarriersThanReads(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		e.commitTime = 3 * gate.RetryEvery
		require.NoError(t, g.Enter(t.Context()))
		time.Sleep(time.Minute)
		before := e.barriers.Load()
		for range 10 {
			require.NoError(t, g.Enter(t.Context()))
		}
		require.EqualValues(t, 10, e.barriers.Load()-before)
	})
}

func TestAReplyNeedsItsMatchAndThenAnOpenGate(t *testing.T) {
	for _, req := range []any{&pb.RangeRequest{}, &pb.PutRequest{}} {
		for _, result := range []error{nil, rpctypes.ErrGRPCLeaseNotFound} {
			withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
				never := func(ctx context.Context) error { <-ctx.Done(); return errUnmatched }
				tooLate := func(context.Context) error { e.lapsed.Store(true); return nil }
				for _, e.matching = range []func(context.Context) error{never, tooLate} {
					reply, err := g.Unary(t.Context(), req, nil, func(context.Context, any) (any, error) { return "reply", result })
					require.Nil(t, reply)
					require.Equal(t, codes.Unavailable, status.Code(err))
				}
			})
		}
	}
}
