package member

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkQuietCluster is a tenant with so many writes a second, half as many reads, and one watch.
// Most of a fleet gets about 2, and the mean is 7.5. Packets are those of the whole network
// namespace, so give the benchmark one of its own.
func BenchmarkQuietCluster(b *testing.B) {
	for _, size := range []int{3, 5} {
		for _, writes := range []float64{0, 2, 7.5} {
			for _, contender := range contenders {
				b.Run(fmt.Sprintf("size=%d/writes=%g/etcd=%s", size, writes, contender.name), func(b *testing.B) {
					quietTenant(b, contender.start(b, size), writes)
				})
			}
		}
	}
}

func quietTenant(b *testing.B, t target, writes float64) {
	client, value := t.clients[1], kilobyte()
	events := client.Watch(b.Context(), "k")
	time.Sleep(2 * time.Second)
	every := time.Second
	if writes > 0 {
		every = time.Duration(float64(time.Second) / writes)
	}
	var waited time.Duration
	before, tick := t.costs(b), time.Tick(every)
	for i := 0; b.Loop(); i++ {
		if <-tick; writes == 0 {
			continue
		}
		start := time.Now()
		require.NoError(b, errOf(client.Put(b.Context(), "k", value)))
		waited += time.Since(start)
		if <-events; i%2 == 0 {
			require.NoError(b, errOf(client.Get(b.Context(), "k")))
		}
	}
	members := float64(len(t.pids))
	for unit, after := range t.costs(b) {
		b.ReportMetric((after-before[unit])/b.Elapsed().Seconds()/members, unit)
	}
	b.ReportMetric(t.sum(b, "status", `RssAnon:\s+(\d+)`)/1024/members, "own-MB")
	b.ReportMetric(waited.Seconds()*1e3/float64(b.N), "write-ms")
	b.ReportMetric(0, "ns/op")
}

// costs are running totals, by the unit of their rate.
func (t target) costs(b *testing.B) map[string]float64 {
	return map[string]float64{
		"millicores": t.cpu(b).Seconds() * 1e3,
		"wakeups/s":  t.sum(b, "task/*/status", `\nvoluntary_ctxt_switches:\s+(\d+)`),
		"packets/s":  target{pids: t.pids[:1]}.sum(b, "net/dev", `lo:\s*\d+\s+(\d+)`),
	}
}

// sum adds up a number in the members' files under /proc.
func (t target) sum(b *testing.B, files, number string) (sum float64) {
	for _, pid := range t.pids {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/%s", pid, files))
		require.NoError(b, err)
		for _, path := range paths {
			text, err := os.ReadFile(path)
			require.NoError(b, err)
			n, err := strconv.ParseFloat(string(regexp.MustCompile(number).FindSubmatch(text)[1]), 64)
			require.NoError(b, err)
			sum += n
		}
	}
	return sum
}
