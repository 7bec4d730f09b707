package ledger

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestOfSwapsThatRaceInBatchesExactlyOneWins(t *testing.T) {
	bubble.Parallel(t, testOfSwapsThatRaceInBatchesExactlyOneWins)
}

func testOfSwapsThatRaceInBatchesExactlyOneWins(t *testing.T) {
	const clusters, rivals = 200, 6
	b := running(t, 3)
	var wins [clusters]atomic.Int64
	var won [clusters]Record
	var group errgroup.Group
	for c := range clusters {
		for rival := range rivals {
			group.Go(func() error {
				r := newRecord(fmt.Sprint("c", c))
				r.Spec.Priority = rival
				r, err := b.stores[rival%2].Put(t.Context(), r, &fleet.Certificate{Generation: 1, Why: fmt.Sprint(rival)})
				if err == nil && wins[c].Add(1) == 1 {
					won[c] = r
				} else if fleet.ReasonOf(err) == fleet.Mismatch {
					return nil
				}
				return err
			})
		}
	}
	require.NoError(t, group.Wait())
	for c := range clusters {
		require.EqualValues(t, 1, wins[c].Load())
		stored, err := b.stores[2].Get(t.Context(), won[c].Spec.Name)
		require.NoError(t, err)
		require.Equal(t, won[c], stored)
		certificates, err := b.stores[2].Certificates(t.Context(), stored.Spec.Name)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(stored.Spec.Priority), certificates[0].Why)
	}
}

// BenchmarkRecoveries makes the three writes of a recovery for many clusters at once, from two replicas.
func BenchmarkRecoveries(b *testing.B) {
	for _, clusters := range []int{60, 600, 6000} {
		b.Run(fmt.Sprint(clusters), func(b *testing.B) {
			bed, records, took := running(b, 3), make([]Record, clusters), make([]time.Duration, clusters)
			for c := range records {
				records[c] = newRecord(fmt.Sprint("c", c))
				records[c].Members = make([]fleet.Member, 5)
			}
			for b.Loop() {
				var group errgroup.Group
				began := time.Now()
				for c := range records {
					group.Go(func() (err error) {
						for i := 0; i < 3 && err == nil; i++ {
							records[c], err = bed.stores[c%2].Put(b.Context(), records[c], nil)
						}
						took[c] = time.Since(began)
						return err
					})
				}
				require.NoError(b, group.Wait())
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[clusters*99/100].Milliseconds()), "p99-ms")
		})
	}
}
