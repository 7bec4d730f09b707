//go:build external

package backup

import (
	"io"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// requests counts those that pass, by the kinds that S3 bills.
type requests struct {
	mu     sync.Mutex
	counts map[string]int
}

func (c *requests) count(_ http.ResponseWriter, r *http.Request) bool {
	kind, query := r.Method, r.URL.Query()
	if kind == http.MethodGet && (query.Has("list-type") || query.Has("uploads") || query.Has("versions")) {
		kind = "LIST"
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts != nil {
		c.counts[kind]++
	}
	return false
}

func (c *requests) during(work func()) map[string]int {
	c.mu.Lock()
	c.counts = map[string]int{}
	c.mu.Unlock()
	work()
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counts)
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

// BenchmarkADayOfOneCluster counts the requests that reach a real S3 server for a busy cluster of 5 GB, on its third day.
// It makes the calls that an agent and an operator make with their defaults, and leaves out the waits between.
func BenchmarkADayOfOneCluster(b *testing.B) {
	const round, retention, databaseBytes = 6 * time.Second, 23 * time.Hour, 5e9
	counted, c, ctx := new(requests), Cluster{"shop", "u"}, b.Context()
	s := startS3(b).behind(b, counted.count, "")
	s.WriteAs("fleet", "")
	require.NoError(b, s.Own(ctx))
	var root Chain
	var index fleet.Index
	began := time.Now().UTC()
	check := func(_ any, err error) { require.NoError(b, err) }
	day := func(snapshotBytes int64) {
		for range retention / round {
			g := Segment{After: at(1, index), Last: at(1, index+1), At: began.Add(time.Duration(index) * round)}
			isDue := func(period time.Duration) bool { return index%fleet.Index(period/round) == 0 }
			require.NoError(b, s.PutSegmentOn(ctx, c, 0, &g, Contents{}))
			if len(root.Segments) == 0 {
				root.Segments = []Segment{g}
			}
			if isDue(ownerTrusted) {
				s.writer.ownedAt = began.Add(-ownerTrusted)
			}
			if isDue(30 * time.Second) {
				check(s.StillHas(ctx, c, root))
			}
			if isDue(282 * time.Second) {
				check(s.ChainFrom(ctx, c, fleet.Backup{Applied: at(1, index-min(index, 847))}))
			}
			if isDue(time.Hour) {
				s.writer.ownedAt = time.Time{} // a backup opens the store anew
				check(s.Newest(ctx, c))
				check(s.ChainFrom(ctx, c, root.Base))
				if isDue(retention) {
					taken, err := s.put(ctx, c, record{Backup: fleet.Backup{Applied: g.Last, At: g.At, Bytes: snapshotBytes}}, io.LimitReader(zeros{}, snapshotBytes))
					require.NoError(b, err)
					root = Chain{Base: taken}
				}
				require.NoError(b, s.Retain(ctx, c, 1, g.At.Add(-retention)))
				require.NoError(b, s.PutRecordCopy(ctx, fleet.RecordCopy{Record: fleet.NewCluster(c.UID, fleet.Spec{Name: c.Name})}))
				check(s.List(ctx, Cluster{c.Name, Imported}))
			}
			index++
		}
	}
	day(1)
	day(1)
	for kind, n := range counted.during(func() { day(databaseBytes) }) {
		b.ReportMetric(float64(n)*24/retention.Hours(), kind+"/day")
	}
}
