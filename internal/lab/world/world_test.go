package world

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/fleetfile"
)

func TestPresets(t *testing.T) {
	require.Zero(t, Of(fleetfile.World{Preset: fleetfile.Instant}))
	reference := Limits{
		OpsPerSecond: 50, Burst: 100, Delays: true, ReadsPerSecond: 100, ReadAge: time.Second, ColdCache: true,
		CopyRate: 125e6, VolumeRate: 125e6, StoreStreamRate: 85e6, StoreRate: 1.25e9,
	}
	require.Equal(t, reference, Of(fleetfile.World{Preset: fleetfile.Reference}))
	reference.OpsPerSecond, reference.Burst = 5, 10
	require.Equal(t, reference, Of(fleetfile.World{Preset: fleetfile.Reference, OpsPerSecond: 5, Burst: 10}))
}

const draws = 100_000

func sample(verb scheduling.Verb) []float64 {
	all := make([]float64, draws)
	for i := range all {
		all[i] = Latency(7, fleet.NewVolumeID("c", uint32(i)), verb, 0).Seconds()
	}
	slices.Sort(all)
	return all
}

func TestDetachAndAttachAreUniformWithATail(t *testing.T) {
	for _, verb := range []scheduling.Verb{scheduling.Detach, scheduling.Attach} {
		all := sample(verb)
		tail := slices.Index(all, 30)
		require.InDelta(t, 0.002, 1-float64(tail)/draws, 0.0005)
		for i, want := range []float64{1, 1.75, 2.5, 3.25, 4} {
			require.InDelta(t, want, all[(tail-1)*i/4], 0.02)
		}
	}
}

func TestCreateAndStartAreLogNormal(t *testing.T) {
	for verb, p99 := range map[scheduling.Verb]float64{scheduling.Create: 4, scheduling.Start: 5} {
		all := sample(verb)
		require.InDelta(t, 1.5, all[draws/2], 0.02)
		require.InDelta(t, p99, all[draws*99/100], 0.1)
		require.InDelta(t, 1.5*1.5/p99, all[draws/100], 0.02)
	}
}

func TestALatencyDependsOnItsSeedVolumeVerbAndAttempt(t *testing.T) {
	first := Latency(1, "a.1", scheduling.Attach, 0)
	require.NotContains(t, []time.Duration{
		Latency(2, "a.1", scheduling.Attach, 0), Latency(1, "a.2", scheduling.Attach, 0),
		Latency(1, "a.1", scheduling.Detach, 0), Latency(1, "a.1", scheduling.Attach, 1),
	}, first)
	require.Equal(t, first, Latency(1, "a.1", scheduling.Attach, 0))
}

func join(t *testing.T, b *Bucket, n int) (turns []<-chan struct{}) {
	for range n {
		turn, admitted := b.Join()
		require.True(t, admitted)
		turns = append(turns, turn)
	}
	return turns
}

func TestABucketGivesItsBurstAndThenItsRateInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Bucket
		b.Set(50, 100)
		time.Sleep(time.Hour) // saves up no more than the burst
		began := time.Now()
		for i, turn := range join(t, &b, 1100) {
			<-turn
			require.InDelta(t, float64(max(0, i-99))/50, time.Since(began).Seconds(), 1e-3)
		}
	})
}

func TestAFullQueueRefusesAndEachRefusalCostsATenth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Bucket
		b.Set(5, 10)
		began, turns := time.Now(), join(t, &b, 10+100)
		for range 50 {
			_, admitted := b.Join()
			require.False(t, admitted)
		}
		<-turns[109]
		require.InDelta(t, 21, time.Since(began).Seconds(), 1e-3)
	})
}

func TestASlowerRateShortensTheQueueAndDelaysThoseInIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Bucket
		b.Set(5, 10)
		began, turns := time.Now(), join(t, &b, 10+20)
		b.Set(1, 10)
		_, admitted := b.Join()
		require.False(t, admitted)
		<-turns[29]
		require.InDelta(t, 20.1, time.Since(began).Seconds(), 1e-3)
	})
}

func TestStreamsShareALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, began, data := NewLink().At(125e6), time.Now(), make([]byte, 25e6)
		var streams sync.WaitGroup
		for range 10 {
			streams.Go(func() { _, _ = io.Copy(io.Discard, link.Reader(t.Context(), bytes.NewReader(data))) })
		}
		streams.Wait()
		require.InDelta(t, 2, time.Since(began).Seconds(), 0.02)
		require.EqualValues(t, 250e6, link.Bytes.Load())
	})
}
