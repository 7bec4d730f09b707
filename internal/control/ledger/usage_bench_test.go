package ledger

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
	"requorum/internal/core/usage"
)

// BenchmarkTheAccountsOfALargeFleet adds up every day that is kept, on one page of a busy fleet of 4,000 clusters.
func BenchmarkTheAccountsOfALargeFleet(b *testing.B) {
	s, ctx, start := running(b, 1).stores[0], b.Context(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	names := map[fleet.ClusterUID]fleet.ClusterName{}
	for i := range 4000 / UsagePages {
		names[fleet.ClusterUID(rand.Text())] = fleet.ClusterName(fmt.Sprint("tenant-", i))
	}
	for i := range usage.KeptDays {
		day := usage.Period{From: start.Add(time.Duration(i) * usage.Day), Rows: map[fleet.ClusterUID]usage.Row{}}
		for uid, name := range names {
			day.Rows[uid] = usage.Row{
				Name: name, Existed: usage.Span{From: day.From, To: day.From.Add(usage.Day)}, ByteSeconds: mathrand.Int64N(1e14),
				Counts: activity.Counts{Reads: mathrand.Int64N(1e8), Writes: mathrand.Int64N(1e7), BackupBytes: mathrand.Int64N(1e11)},
			}
		}
		require.NoError(b, s.UpdateUsage(ctx, 0, func(*usage.Book) (*usage.Period, bool, error) { return &day, true, nil }))
	}
	for b.Loop() {
		kept, err := s.Usage(ctx, 0, usage.Day, start)
		require.NoError(b, err)
		require.Len(b, usage.Sum(kept.Periods, usage.Span{From: start, To: start.AddDate(1, 0, 0)}).Rows, len(names))
	}
	kvs, err := s.read(ctx, under(usagePrefix))
	require.NoError(b, err)
	var stored int
	for _, kv := range kvs {
		stored += len(kv.Value)
	}
	b.ReportMetric(float64(stored)/1e6, "MB/page")
}
