package sums

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sys/unix"
)

// cpuOf is the process's CPU time for some work, which a busy machine changes less than its duration.
func cpuOf(do func()) time.Duration {
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before) // fails only for an unknown clock
	do()
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

func median(all []float64) float64 { slices.Sort(all); return all[len(all)/2] }

// BenchmarkOverhead gives a store with sums and one without the same work in turns, with no gRPC or Raft.
func BenchmarkOverhead(b *testing.B) {
	const keys, turn = 200_000, 2000
	for _, size := range []int{100, 1000} {
		stores := []*store{stock(b, newPath(b)).fill(keys, size), summed(b, newPath(b)).fill(keys, size)}
		key := func() []byte { return fmt.Appendf(nil, "key%07d", rand.IntN(keys-turn)) }
		for _, call := range []struct {
			name string
			n    int
			do   func(*store)
		}{
			{"get", turn, func(s *store) { _, _ = s.Range(b.Context(), key(), nil, mvcc.RangeOptions{}) }},
			{"list", 4, func(s *store) { _, _ = s.Range(b.Context(), key(), []byte("l"), mvcc.RangeOptions{Limit: 500}) }},
			{"put", turn, func(s *store) { s.Put(key(), make([]byte, size), lease.NoLease) }},
		} {
			b.Run(fmt.Sprint(call.name, "/", size), func(b *testing.B) {
				var extra, plain []float64
				for b.Loop() {
					var took [2]time.Duration
					for _, i := range rand.Perm(2) {
						took[i] = cpuOf(func() {
							for range call.n {
								call.do(stores[i])
							}
						})
					}
					extra, plain = append(extra, 100*(took[1].Seconds()/took[0].Seconds()-1)), append(plain, float64(took[0])/float64(call.n))
				}
				b.ReportMetric(median(extra), "%extra")
				b.ReportMetric(median(plain), "ns/plain")
			})
		}
		stores[0].close()
		stores[1].close()
	}
}

// BenchmarkBoot sets the scan's CPU time against etcd's own for opening and indexing the file.
func BenchmarkBoot(b *testing.B) {
	for _, c := range []struct{ keys, size int }{{800_000, 1000}, {3_000_000, 100}} {
		b.Run(fmt.Sprint(c.size), func(b *testing.B) {
			path := newPath(b)
			summed(b, path).fill(c.keys, c.size).close()
			var etcd, scan []float64
			for b.Loop() {
				runtime.GC()
				scan = append(scan, cpuOf(func() { _, err := Open(path); require.NoError(b, err) }).Seconds())
				etcd = append(etcd, cpuOf(func() { stock(b, path).close() }).Seconds())
			}
			b.ReportMetric(median(etcd), "s-etcd")
			b.ReportMetric(median(scan), "s-scan")
		})
	}
}
