package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// BenchmarkFailover times a write that a follower sends just after the leader has gone silent.
func BenchmarkFailover(b *testing.B) {
	bed := running(b, 3)
	var waits []float64
	for b.Loop() {
		leader := bed.leader()
		server, err := bed.stores[leader].replica.serving()
		require.NoError(b, err)
		server.PauseSending()
		began := time.Now()
		bed.put((leader+1)%3, fmt.Sprint("c", len(waits)))
		waits = append(waits, float64(time.Since(began).Milliseconds()))
		server.ResumeSending()
		require.NoError(b, bed.stores[leader].Sync(b.Context()))
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2], "median-ms")
	b.ReportMetric(waits[len(waits)-1], "max-ms")
}

func BenchmarkPut(b *testing.B) {
	bed := running(b, 3)
	r := newRecord("c")
	for b.Loop() {
		var err error
		r, err = bed.stores[0].Put(b.Context(), r, nil)
		require.NoError(b, err)
	}
}

// BenchmarkCheckpoint raises the floor of every member of every cluster.
func BenchmarkCheckpoint(b *testing.B) {
	for _, clusters := range []int{4000, 40_000} {
		b.Run(fmt.Sprint(clusters), func(b *testing.B) {
			bed, index := running(b, 3), fleet.Index(0)
			for b.Loop() {
				index++
				news := map[fleet.ClusterUID]fleet.Floors{}
				for c := range clusters {
					floors := fleet.Floors{}
					for m := range uint32(5) {
						floors[fleet.FloorKey(fleet.NewMemberID(1, m))] = fleet.Floor{Starts: 1, Commit: fleet.Position{Term: 1 << 32, Index: index}}
					}
					news[fleet.ClusterUID(fmt.Sprint(c))] = floors
				}
				require.NoError(b, bed.stores[0].CheckpointFloors(b.Context(), news))
			}
		})
	}
}
