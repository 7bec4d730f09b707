package etcddir

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/walfile"
)

// BenchmarkLog uses 4 KB entries in the page cache. The database has applied all but the last 100.
func BenchmarkLog(b *testing.B) {
	defer func(was int64) { wal.SegmentSizeBytes = was }(wal.SegmentSizeBytes)
	walfile.UseSmallSegments()
	for _, megabytes := range []uint64{1, 300} {
		count := megabytes * 250
		dir := synthetic(b, count-100, func(w *script) {
			for i := uint64(0); i < count; i += 10 {
				w.save(1, i, w.entries(1, i+1, 10, 4000)...)
			}
		})
		require.NoError(b, durable.Sync(segmentPaths(b, dir)...))
		d, err := Read(dir)
		require.NoError(b, err)
		run := func(name string, f func()) {
			b.Run(fmt.Sprint(megabytes, "MB/", name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					f()
				}
			})
		}
		run("Read", func() { _, err = Read(dir); require.NoError(b, err) })
		run("etcd-ReadAll", func() { readByEtcd(b, dir) })
		follower := walfile.Follow(dir)
		_, err = follower.Sync()
		require.NoError(b, err)
		run("idle-Sync", func() { _, err = follower.Sync() })
		require.NoError(b, follower.Close())
		for name, keepFrom := range map[string]fleet.Index{"Rewrite-keeping-all": 0, "Rewrite-keeping-200": d.Log.Last.Index - 200} {
			b.Run(fmt.Sprint(megabytes, "MB/", name), func(b *testing.B) {
				for b.Loop() {
					b.StopTimer()
					copied := clone(b, dir)
					require.NoError(b, durable.Sync(append(segmentPaths(b, copied), walfile.Locate(copied).DB())...))
					b.StartTimer()
					require.NoError(b, Rewrite(copied, Target{
						Kind: fleet.AsSource, IDs: walfile.IDs{Cluster: 2, Member: 2}, Generation: 1, PeerURL: "https://a:1", Origin: fleet.Origin{Log: d.Log}, KeepFrom: keepFrom,
					}))
					b.StopTimer()
					require.NoError(b, os.RemoveAll(copied))
					b.StartTimer()
				}
			})
		}
	}
}
