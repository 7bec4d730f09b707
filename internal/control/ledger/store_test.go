package ledger

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestAnHeirsCertificateIsStoredWithALaterOneAndNeverReplaced(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b, ctx := running(t, 1), t.Context()
		s := b.stores[0]
		r, err := s.PutWithFound(ctx, b.put(0, "shop"), &fleet.Certificate{Generation: 3}, &fleet.Certificate{Generation: 2, Why: "found"})
		require.NoError(t, err)
		_, err = s.PutWithFound(ctx, r, nil, &fleet.Certificate{Generation: 2, Why: "found again"})
		require.NoError(t, err)
		all, err := s.Certificates(ctx, "shop")
		require.NoError(t, err)
		require.Equal(t, []fleet.Certificate{{Generation: 2, Why: "found"}, {Generation: 3}}, all)
	})
}

func TestARecordIsSwappedWithItsCertificateAndOverride(t *testing.T) {
	bubble.Parallel(t, testARecordIsSwappedWithItsCertificateAndOverride)
}

func testARecordIsSwappedWithItsCertificateAndOverride(t *testing.T) {
	b, ctx := running(t, 1), t.Context()
	s := b.stores[0]
	_, err := s.Get(ctx, "shop")
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
	first := b.put(0, "shop")
	b.put(0, "shop-1")
	_, err = s.Put(ctx, newRecord("shop"), &fleet.Certificate{Generation: 1, Why: "lost"})
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))

	r := first
	r.Override = &fleet.Override{Cluster: "shop", Plan: "p", At: time.Now()}
	r, err = s.Put(ctx, r, &fleet.Certificate{Generation: 1, Why: "won"})
	require.NoError(t, err)
	_, err = s.Put(ctx, r, &fleet.Certificate{Generation: 1, Why: "second"})
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err), "a certificate is immutable")
	r, err = s.Get(ctx, "shop")
	require.NoError(t, err)
	r, err = s.Put(ctx, r, nil)
	require.NoError(t, err)
	certs, err := s.Certificates(ctx, "shop")
	require.NoError(t, err)
	require.Equal(t, []fleet.Certificate{{Generation: 1, Why: "won"}}, certs)

	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(s.Delete(ctx, first)))
	require.NoError(t, s.Delete(ctx, r))
	require.NoError(t, s.Delete(ctx, r))
	certs, err = s.Certificates(ctx, "shop")
	require.NoError(t, err)
	require.Empty(t, certs)
	overrides, err := s.Overrides(ctx)
	require.NoError(t, err)
	require.Len(t, overrides, 1, "recorded once, and kept")
	require.NoError(t, s.Sync(ctx))
	require.Len(t, s.All(), 1)
}

func TestSyncShowsAnotherReplicasWrites(t *testing.T) {
	bubble.Parallel(t, testSyncShowsAnotherReplicasWrites)
}

func testSyncShowsAnotherReplicasWrites(t *testing.T) {
	b, ctx := running(t, 3), t.Context()
	var seen sync.Map
	b.put(1, "early")
	require.NoError(t, b.stores[1].Sync(ctx))
	b.stores[1].OnChange(func(name fleet.ClusterName) { seen.Store(name, true) })
	for i := range 50 {
		r := b.put(0, fmt.Sprint("c", i))
		require.NoError(t, b.stores[2].UpdateSettings(ctx, func(s *fleet.Settings) { s.Drained = append(s.Drained, "m") }))
		require.NoError(t, b.stores[1].Sync(ctx))
		cached, _ := b.stores[1].Cached(r.Spec.Name)
		require.Equal(t, r, cached)
		require.Len(t, b.stores[1].CachedSettings().Drained, i+1)
	}
	for _, name := range []fleet.ClusterName{"early", "c0", "c49"} {
		_, ok := seen.Load(name)
		require.True(t, ok, name)
	}
}

func TestRacingCheckpointsNeverLowerAFloor(t *testing.T) {
	bubble.Parallel(t, testRacingCheckpointsNeverLowerAFloor)
}

func testRacingCheckpointsNeverLowerAFloor(t *testing.T) {
	b := running(t, 3)
	const clusters, rounds = 300, 5
	errs := make(chan error, 3*rounds)
	for i, s := range b.stores {
		go func() {
			for round := range rounds {
				news := map[fleet.ClusterUID]fleet.Floors{}
				for c := range clusters {
					news[fleet.ClusterUID(fmt.Sprint(c))] = fleet.Floors{fleet.FloorKey(fleet.NewMemberID(1, uint32(i))): {Starts: fleet.Starts(rounds - round)}}
				}
				errs <- s.CheckpointFloors(t.Context(), news)
			}
		}()
	}
	for range cap(errs) {
		require.NoError(t, <-errs)
	}
	for c := range clusters {
		floors, err := b.stores[0].Floors(t.Context(), fleet.ClusterUID(fmt.Sprint(c)))
		require.NoError(t, err)
		require.Equal(t, fleet.Floors{1 << 32: {Starts: rounds}, 1<<32 | 1: {Starts: rounds}, 1<<32 | 2: {Starts: rounds}}, floors)
	}
}

func TestOldGenerationsLoseTheirFloorsUnlessOneIsTheLastThatOpened(t *testing.T) {
	of := func(generations ...fleet.Generation) fleet.Floors {
		floors := fleet.Floors{}
		for _, g := range generations {
			floors[fleet.FloorKey(fleet.NewMemberID(g, 1))] = fleet.Floor{Starts: 1}
		}
		return floors
	}
	require.Equal(t, of(4, 5, 6), raise(of(1, 2, 3, 4, 5), of(6), 6))
	require.Equal(t, of(2, 3, 4, 5, 6), raise(of(1, 2, 3, 4, 5), of(6), 2))
}

func TestWritesInFlightToADeadLeaderTakeEffectOnce(t *testing.T) {
	bubble.Parallel(t, testWritesInFlightToADeadLeaderTakeEffectOnce)
}

func testWritesInFlightToADeadLeaderTakeEffectOnce(t *testing.T) {
	b := running(t, 3)
	leader := b.leader()
	s := b.stores[(leader+1)%3]
	const writers, writes = 16, 100
	errs, begun := make(chan error, writers), make(chan struct{})
	for w := range writers {
		go func() {
			r, err := newRecord(fmt.Sprint("c", w)), error(nil)
			for i := 0; i < writes && err == nil; i++ {
				r.Serial++
				if r, err = s.Put(t.Context(), r, nil); w == 0 && i == 5 {
					close(begun)
				}
			}
			errs <- err
		}()
	}
	<-begun
	b.stop(leader)
	for range writers {
		require.NoError(t, <-errs, "a write that won was reported as lost")
	}
	b.start(leader)
	b.ready(leader)
	require.Len(t, b.stores[leader].All(), writers)
	for _, r := range b.stores[leader].All() {
		require.EqualValues(t, writes, r.Serial)
	}
}
