package report

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
)

func lost(after Seconds) Cluster {
	return Cluster{Name: "a", Hit: true, LostQuorum: true, Serves: true, Writable: after, Outages: []Span{{0, after}}}
}

func run(shard int, clusters ...Cluster) *Report {
	r := &Report{Version: Version, Scenario: "s", Contender: Requorum, Shard: shard, Shards: 2, Clusters: clusters}
	r.Summarize()
	return r
}

func headline(r *Report) string {
	var text strings.Builder
	r.Summarize()
	r.Text(&text)
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	return lines[len(lines)-1]
}

const second = Seconds(time.Second)

func TestHeadline(t *testing.T) {
	kept, blocked := Cluster{Hit: true, Serves: true, Writable: 90 * second}, Cluster{Hit: true, LostQuorum: true, Writable: Never}
	r := run(0, lost(3*second), lost(21300*second/1000), kept, blocked)
	require.Equal(t, "time to writable p99: 21.3 s", headline(r))

	r.Clusters[0].Add(history.LostWrite, "gone")
	require.Equal(t, "time to writable p99: none, the run failed", headline(r))

	r.Contender = "restore"
	require.Equal(t, "time to writable p99: 21.3 s", headline(r), "a contender's losses are counted beside its time")

	r.Clusters[0].Add(history.CheckerTimeout, "undecided")
	require.Equal(t, "time to writable p99: none, the run failed", headline(r))

	require.Equal(t, "time to writable p99: never", headline(run(0, lost(Never))))
}

func TestMergeNeedsEveryShardOnce(t *testing.T) {
	a, b := run(0, lost(second)), run(1, lost(2*second))
	for range 98 {
		a.Latency.Before.Record(time.Millisecond)
	}
	b.Latency.Before.Record(time.Second)
	b.Latency.Before.Record(time.Second)
	all, err := Merge([]*Report{b, a})
	require.NoError(t, err)
	require.Equal(t, Spread{2, second, 2 * second, 2 * second}, *all.Summary.Writable)
	require.InEpsilon(t, float64(second), float64(all.Summary.P99Before), growth-1)

	other := run(1)
	other.Seed = 9
	for want, shards := range map[string][]*Report{
		"shard 1 of 2 is missing": {a}, "shard 0 of 2 is missing": {b}, "given twice": {a, a, b}, "different runs": {a, other},
	} {
		_, err := Merge(shards)
		require.ErrorContains(t, err, want)
	}

	b.Problems = []string{"late"}
	all, err = Merge([]*Report{a, b})
	require.NoError(t, err)
	require.False(t, all.Summary.Passed)
}

func TestJSONKeepsNeverAndRefusesANewerFormat(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "r.json"), run(0, lost(Never), lost(1500*second/1000))
	load := func() (*Report, error) {
		text, err := json.Marshal(r)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, text, 0o600))
		return Load(path)
	}
	again, err := load()
	require.NoError(t, err)
	require.Equal(t, r, again)

	r.Version++
	_, err = load()
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	require.ErrorContains(t, err, "has format 2")
}

func TestPlot(t *testing.T) {
	r := run(0, lost(2*second), lost(second), lost(Never))
	require.Equal(t, []point{{0, 3}, {0, 2}, {0, 1}, {0, 0}, {1, 1}, {2, 2}}, r.curve())

	r.Scenario = "<script>&"
	var svg struct {
		Text []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(Plot([]*Report{r, run(0)}), &svg))
	require.Contains(t, strings.Join(svg.Text, "\n"), "<script>&, requorum")
}
