package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/world"
	"requorum/internal/node/backup"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// BenchmarkArchiveOfTheFleet uploads three rounds of the segments that 4,000 clusters make at 30,000 writes a
// second, through the product's code and into the reference world's store. No member runs.
func BenchmarkArchiveOfTheFleet(b *testing.B) {
	const clusters, writesPerSecond, rounds, every = 4000, 30_000, 3, 7 * time.Second
	authority, err := pki.CreateAuthority(b.TempDir())
	require.NoError(b, err)
	dir := pki.Dir(b.TempDir())
	require.NoError(b, authority.Issue(dir, pki.Identity{Role: pki.Platform, Name: "store"}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(b, err)
	handler, err := newHandler(b.TempDir(), new(permits), func(context.Context) world.Limits { return world.Of(fleetfile.World{Preset: fleetfile.Reference}) })
	require.NoError(b, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	var requests, bytes atomic.Int64
	ctx := b.Context()
	go func() {
		_ = rpc.Serve(ctx, l, creds, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { requests.Add(1); handler.ServeHTTP(w, r) }))
	}()
	agents := make([]*backup.Store, 200) // each has a connection of its own
	for i := range agents {
		agents[i], err = backup.Open(ctx, URL(l.Addr().String(), dir))
		require.NoError(b, err)
		require.NoError(b, agents[i].Mark(ctx))
	}
	requests.Store(0)
	noise := make([]byte, 16<<20)
	_, _ = rand.Read(noise)

	// Zipf's law, between a probe's one write a second and 500. The scale makes them add up.
	rateOf := func(rank int) float64 { return min(1+3900/float64(rank+1), 500) }
	var total float64
	for rank := range clusters {
		total += rateOf(rank)
	}
	var mu sync.Mutex
	var took []time.Duration
	var all sync.WaitGroup
	began := time.Now()
	for rank := range clusters {
		all.Go(func() {
			var contents backup.Contents
			size := 0
			for i := range int(rateOf(rank)*writesPerSecond/total*every.Seconds() + 0.5) {
				n := []int{512, 4 << 10, 32 << 10}[min((i+rank)%20/12+(i+rank)%20/19, 2)]
				contents.Entries, size = append(contents.Entries, noise[size:size+n]), size+n
			}
			for round := range fleet.Index(rounds) {
				due := began.Add(every*time.Duration(round) + every*time.Duration(rank*1597%clusters)/clusters)
				time.Sleep(time.Until(due))
				g := backup.Segment{After: fleet.Position{Term: 1, Index: round}, Last: fleet.Position{Term: 1, Index: round + 1}, At: due}
				if err := agents[rank%len(agents)].PutSegment(ctx, backup.Cluster{Name: fleet.ClusterName(fmt.Sprint("c", rank)), UID: "u"}, &g, contents); err != nil {
					b.Error(err)
				}
				bytes.Add(int64(size))
				mu.Lock()
				took = append(took, time.Since(due))
				mu.Unlock()
			}
		})
	}
	all.Wait()
	slices.Sort(took)
	seconds := time.Since(began).Seconds()
	b.ReportMetric(float64(requests.Load())/seconds, "requests/s")
	b.ReportMetric(float64(bytes.Load())/1e6/seconds, "MB/s")
	b.ReportMetric(took[len(took)*99/100].Seconds(), "p99-upload-s")
	b.ReportMetric(took[len(took)-1].Seconds(), "max-upload-s")
}
