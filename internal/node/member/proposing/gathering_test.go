package proposing

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// gathered is a gathering in front of a Raft that notes each message as its term and its entries.
type gathered struct {
	Gathering
	raft Step
	// led is closed while that Raft has a leader.
	led chan struct{}

	noting sync.Mutex
	took   []string
}

func newGathered() *gathered {
	g := &gathered{led: make(chan struct{})}
	close(g.led)
	g.raft = func(ctx context.Context, m *raftpb.Message) error {
		select {
		case <-g.led:
		case <-ctx.Done():
			return ctx.Err()
		}
		text := fmt.Sprint(m.GetTerm(), ":")
		for _, e := range m.Entries {
			text += string(e.Data)
		}
		g.noting.Lock()
		defer g.noting.Unlock()
		g.took = append(g.took, text)
		return nil
	}
	return g
}

// propose returns once the proposal has been taken or waits.
func (g *gathered) propose(ctx context.Context, term uint64, data string) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- g.Before(g.raft)(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: &term, Entries: []*raftpb.Entry{{Data: []byte(data)}}})
	}()
	synctest.Wait()
	return result
}

func TestGatheredProposalsReachRaftAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGathered(), time.Now()
		g.For(time.Second)
		first := g.propose(t.Context(), 7, "a")
		g.For(time.Millisecond)
		second := g.propose(t.Context(), 7, "b")
		require.NoError(t, <-g.propose(t.Context(), 8, "c"), "another term's goes by itself")
		require.NoError(t, <-first)
		require.NoError(t, <-second)
		require.NoError(t, <-g.propose(t.Context(), 7, "d"))
		require.Equal(t, []string{"8:c", "7:ab", "7:d"}, g.took)
		require.Equal(t, time.Millisecond, time.Since(began))
	})
}

func TestALargeProposalIsNotGathered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGathered()
		g.For(time.Second)
		require.Len(t, g.propose(t.Context(), 7, strings.Repeat("a", batchBytes)), 1)
	})
}

func TestAProposalThatWasCalledOffLeavesItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGathered()
		g.For(time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		dropped, kept := g.propose(ctx, 7, "a"), g.propose(t.Context(), 7, "b")
		cancel()
		require.ErrorIs(t, <-dropped, context.Canceled)
		require.NoError(t, <-kept)
		require.Equal(t, []string{"7:b"}, g.took)
	})
}

func TestNoProposalReachesRaftAfterItsCallHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGathered()
		g.led = make(chan struct{})
		g.For(time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), stepWait/2)
		defer cancel()
		dropped, kept := g.propose(ctx, 7, "a"), g.propose(t.Context(), 7, "b")
		require.ErrorIs(t, <-dropped, context.DeadlineExceeded)
		close(g.led)
		require.NoError(t, <-kept)
		require.Equal(t, []string{"7:b"}, g.took)
	})
}
