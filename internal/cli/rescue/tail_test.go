package rescue

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
)

const writers = 16

// load records the keys that the server acknowledges.
type load struct {
	stopped atomic.Bool
	cancel  func()
	writers sync.WaitGroup
	mu      sync.Mutex
	acked   []string
}

func startLoad(s *server) *load {
	ctx, cancel := context.WithCancel(s.t.Context())
	l, client := &load{cancel: cancel}, s.client
	for w := range writers {
		l.writers.Go(func() {
			// A failed write may have happened, so a writer stops only after one that succeeded.
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprint("k", w, "-", i)
				if _, err := client.Put(ctx, key, "v"); err != nil {
					continue
				}
				l.mu.Lock()
				l.acked = append(l.acked, key)
				l.mu.Unlock()
				if l.stopped.Load() {
					return
				}
			}
		})
	}
	return l
}

func (l *load) await(t testing.TB, more int) {
	count := func() int { l.mu.Lock(); defer l.mu.Unlock(); return len(l.acked) }
	want := count() + more
	require.Eventually(t, func() bool { return count() >= want }, patience, time.Millisecond)
}

func (l *load) abort() { l.cancel(); l.writers.Wait() }

// lostBy returns the acknowledged keys that the server lacks.
func (l *load) lostBy(s *server) []string {
	has := map[string]bool{}
	for _, kv := range s.get("k").Kvs {
		has[string(kv.Key)] = true
	}
	s.kill()
	return slices.DeleteFunc(slices.Clone(l.acked), func(key string) bool { return has[key] })
}

// compare destroys the first member's directory, and recovers from the others in both ways.
func (l *load) compare(t testing.TB, c cluster) (report Report, rescued, forced []string) {
	dirs := c.kill()
	l.abort()
	require.NoError(t, os.RemoveAll(dirs[0]))
	report, err := Inspect(given(dirs[1:]...))
	require.NoError(t, err)
	require.Equal(t, Safe, report.Verdict, "%+v", report)
	force, ours := newServer(t, c[0].version, "forced"), newServer(t, c[0].version, "rescued")
	force.dir = clone(t, report.Source)
	_, err = Rescue(ours.request(dirs[1:]...))
	require.NoError(t, err)
	ours.start()
	force.start("--force-new-cluster")
	return report, l.lostBy(ours), l.lostBy(force)
}

func TestNoWriteIsLostWhenAllAreKilledUnderLoad(t *testing.T) {
	slow.Test(t)
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3, "--snapshot-count", "100")
		l := startLoad(c[0])
		l.await(t, 500)
		_, lost, _ := l.compare(t, c)
		require.Empty(t, lost)
	})
}

// With one follower dead, nothing commits until the other has synced it, so the commit index in
// that sync is below it. The follower learns of the commit later, keeps that in memory until its
// next entry, and here does not flush its database either. So the last writes are always above it.
func TestWritesAboveEveryCommitIndexSurviveARescueAndNotAForce(t *testing.T) {
	slow.Test(t)
	eachVersion(t, func(t *testing.T, version string) {
		c := startCluster(t, version, 3, "--backend-batch-interval", "1h", "--heartbeat-interval", "100", "--election-timeout", "3000")
		l := startLoad(c[0])
		l.await(t, 200)
		c[2].kill()
		l.await(t, 200)
		l.stopped.Store(true)
		l.writers.Wait()
		report, rescued, forced := l.compare(t, c)
		require.Equal(t, c[1].dir, report.Source)
		for _, v := range report.Volumes {
			require.Less(t, v.Commit.Index, report.GuaranteedIndex)
		}
		require.Empty(t, rescued)
		require.NotEmpty(t, forced)
		t.Logf("--force-new-cluster lost %d of %d acknowledged writes", len(forced), len(l.acked))
	})
}

// BenchmarkLoss kills a cluster with default flags under load, and counts the trials that lose writes.
func BenchmarkLoss(b *testing.B) {
	count := map[string]int{"rescue-losing-trials": 0, "force-losing-trials": 0, "tied-commit-shorter-log-trials": 0}
	for b.Loop() {
		c := startCluster(b, "3.7", 3)
		l := startLoad(c[0])
		l.await(b, 1000)
		report, rescued, forced := l.compare(b, c)
		count["rescue-losing-trials"] += min(len(rescued), 1)
		count["force-losing-trials"] += min(len(forced), 1)
		count["force-lost-writes"] += len(forced)
		if x, y := report.Volumes[0], report.Volumes[1]; x.Last != y.Last && x.Commit.Compare(y.Commit) != x.Last.Compare(y.Last) {
			count["tied-commit-shorter-log-trials"]++
		}
	}
	for unit, n := range count {
		b.ReportMetric(float64(n), unit)
	}
}
