package leases

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// slowRounds is a leader whose every round takes commitTime.
type slowRounds struct{ commitTime time.Duration }

func (*slowRounds) View() gate.View                       { return gate.View{Generation: 1, Voter: true, Leader: true} }
func (*slowRounds) Terms() gate.Terms                     { return gate.Terms{Applied: 2, Current: 2} }
func (*slowRounds) AwaitMatch(context.Context, any) error { return nil }

func (e *slowRounds) Confirm(ctx context.Context) error { return e.CommitNothing(ctx) }

func (e *slowRounds) CommitNothing(ctx context.Context) error {
	pace.Sleep(ctx, e.commitTime)
	return ctx.Err()
}

func TestARenewalWaitsForASecondRoundOnlyIfThatMayComeInTime(t *testing.T) {
	const quick, slow = time.Millisecond, 850 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		e := new(slowRounds)
		g := livegate.New(e)
		require.NoError(t, g.Grant(1, api.Now(), time.Hour))
		defer time.Sleep(2 * gate.RoundTimeout)                 // for the rounds that nobody waits for
		m := &Leases{gate: g, etcd: new(etcdserver.EtcdServer)} // with no election time-out, every round is too old
		waitAfter := func(took time.Duration, rounds, sideBySide int) time.Duration {
			time.Sleep(livegate.BarrierLife) // for those that nobody waits for
			synctest.Wait()
			e.commitTime = took
			for range rounds {
				var calls sync.WaitGroup
				for range sideBySide {
					calls.Go(func() { require.NoError(t, g.Enter(t.Context())) })
					time.Sleep(quick)
				}
				calls.Wait()
			}
			began := time.Now()
			m.proveIfLate(t.Context())
			return time.Since(began)
		}
		require.Equal(t, livegate.SlowRound, waitAfter(slow, 1, 4), "one pause can hold up several rounds")
		require.Zero(t, waitAfter(slow, 2, 1), "over a slow link it only holds the reply up")
		require.Positive(t, waitAfter(quick, 1, 1), "the link is quick again")
	})
}
