package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

// BenchmarkArchivingALap is a round of the archive after four puts of 1 MB that no packer can shrink.
func BenchmarkArchivingALap(b *testing.B) {
	const puts, valueBytes = 4, 1e6
	dir, value, random := b.TempDir(), make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
	walfile.UseSmallSegments()
	log, err := wal.Create(zap.NewNop(), walfile.Locate(dir).WAL(), walfile.Metadata{IDs: walfile.IDs{Member: 1, Cluster: 1}}.Marshal())
	require.NoError(b, err)
	defer log.Close()
	for index := range uint64(3 * puts) {
		_, _ = random.Read(value) // it never fails
		data, err := proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k"), Value: value}})
		require.NoError(b, err)
		require.NoError(b, log.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: new(index)}, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: data}}))
	}
	store, err := backup.Open(b.Context(), b.TempDir())
	require.NoError(b, err)
	defer store.Close()
	require.NoError(b, store.Mark(b.Context()))
	cluster := backup.Cluster{Name: "shop", UID: "0123456789abcdef"}
	branch, err := store.ArchiveBranch(b.Context(), cluster)
	require.NoError(b, err)
	from, to, now := fleet.Position{Term: 1, Index: puts + 2}, fleet.Position{Term: 1, Index: 2*puts + 2}, time.Now()
	b.SetBytes(puts * valueBytes)
	b.ReportAllocs()
	for b.Loop() {
		x, err := etcddir.ReadExcerpt(dir, from, to, segmentBytes)
		require.NoError(b, err)
		_, err = putExcerpt(b.Context(), store, cluster, branch, x, 1, now)
		require.NoError(b, err)
	}
}
