package cli

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/ownca"
	"requorum/internal/wire/fleetfile"
)

// anySpec is one that a fleet could have on record.
func anySpec(r *rand.Rand) fleet.Spec {
	words := []string{"a", "007", "null", "true", "no", "1e3", "0x1f", "2024-01-02", strings.Repeat("n", 1+r.IntN(63))}
	word := func(more ...string) string { return append(more, words...)[r.IntN(len(more)+len(words))] }
	label := func() string {
		return word("-", "---", "...", "a:", ":", "@a", "-a", ".inf", ".nan", "Null", "1_0", "12:30", "équipe")
	}
	between := func(least, most int64) int64 { return []int64{0, least, most, least + r.Int64N(most-least)}[r.IntN(4)] }
	span := func(least, most time.Duration) time.Duration {
		return time.Duration(between(int64(least), int64(most)))
	}
	return fleet.Spec{
		Name: fleet.ClusterName(word()), Members: 3 + 2*r.IntN(2), Priority: int(between(-1e7, 1e7)), Retention: span(time.Second, 365*24*time.Hour),
		Layout: []string{word(), word(), word()}, Labels: fleet.Labels{label(): label(), label(): ""},
		Limits: fleet.Limits{
			WritesPerSecond: between(1, fleet.MaxWritesPerSecond), BytesPerSecond: between(fleet.MinBytesPerSecond, fleet.MaxBytesPerSecond),
			Connections: between(1, fleet.MaxConnections), Watches: between(1, fleet.MaxWatches),
		},
		Tuning: fleet.Tuning{
			QuotaBytes: between(1<<20, 128<<30), RequestBytes: between(64<<10, fleet.MaxRequestBytes), TxnOps: between(1, fleet.MaxTxnOps),
			Compaction: span(time.Second, 365*24*time.Hour), WatchProgress: span(100*time.Millisecond, time.Hour),
		},
	}
}

func TestApplyReadsWhateverExportPrints(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	one, other := ownca.New(t, "one").PEM(), ownca.New(t, "other").PEM()
	for i := range 1000 {
		spec := anySpec(r)
		spec.ClientCA = fleet.ClientCA([]string{"", one, one + other}[i%3])
		text, err := exportedFleet{true, fleet.MirrorAll, "1s", []exportedCluster{{spec.Name, fleetfile.Written(spec)}}}.text()
		require.NoError(t, err)
		file, _, err := fleetfile.ParseChange("the export", text)
		require.NoError(t, err, "%s", text)
		spec.Priority = min(max(spec.Priority, -fleetfile.MaxPriority), fleetfile.MaxPriority)
		if spec.Members != len(spec.Layout) {
			spec.Layout = nil
		}
		require.Equal(t, []fleet.Spec{spec}, file.Clusters, "%s", text)
	}
}
