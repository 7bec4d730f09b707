package etcdhooks

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

func TestAnInstallTakesOverAnIndexOnlyOfItsOwnRows(t *testing.T) {
	for _, missing := range []int{0, 1} {
		ctx := t.Context()
		s := serve(t, func(s *etcdserver.EtcdServer) {
			UseBackend(s, s.Backend(), func(raw backend.Backend) backend.Backend { return raw })
		})
		must[*pb.LeaseGrantResponse](t)(s.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 600}))
		kv := s.KV()
		for _, key := range []string{"first", "leased", "let go", "deleted"} {
			kv.Put([]byte(key), []byte("old"), 7)
		}
		for i := range 25_000 { // etcd reads 10,000 at a time
			kv.Put(fmt.Append(nil, i%9000), fmt.Append(nil, i), 0)
		}
		kv.Put([]byte("let go"), []byte("new"), 0)
		_, last := kv.DeleteRange([]byte("deleted"), nil)
		kv.Commit()
		history := func() (all []string) {
			for _, revision := range []int64{3, 12_000, last - 1, 0} {
				found, err := kv.Range(ctx, []byte{0}, []byte{0xff}, mvcc.RangeOptions{Rev: revision})
				require.NoError(t, err)
				all = append(all, fmt.Sprint(found.Rev, found.KVs))
			}
			return all
		}
		want := history()
		index := BuildIndex(s, func(add func(revision, value []byte)) {
			tx, skip := s.Backend().ReadTx(), missing
			tx.RLock()
			defer tx.RUnlock()
			_ = tx.UnsafeForEach(schema.Key, func(revision, value []byte) error {
				if skip <= 0 {
					add(revision, value)
				}
				skip--
				return nil
			})
		})

		index.Offer(s, func(backend.Backend) bool { return missing == 0 })
		(*Lessor(s)).Recover(s.Backend(), nil)
		require.NoError(t, kv.Restore(nil))
		(*Transport(s)).RemoveAllPeers()
		require.Equal(t, missing == 0, index.Used())
		require.Equal(t, want, history())
		require.ElementsMatch(t, []string{"first", "leased"}, (*Lessor(s)).Lookup(7).Keys())
		require.Equal(t, last+1, kv.Put([]byte("next"), nil, 0))
	}
}

// BenchmarkIndex is of keys in no order, which is the worst case. A copy of values of 1 KB brings a row every 12 µs.
func BenchmarkIndex(b *testing.B) {
	const rows = 4_000_000
	s := serve(b, func(*etcdserver.EtcdServer) {})
	for b.Loop() {
		BuildIndex(s, func(add func(revision, value []byte)) {
			for i := range int64(rows) {
				value, _ := proto.Marshal(&mvccpb.KeyValue{Key: fmt.Append(nil, "key/", rand.Int64()), CreateRevision: i + 1, ModRevision: i + 1, Version: 1})
				add(mvcc.RevToBytes(mvcc.Revision{Main: i + 1}, mvcc.NewRevBytes()), value)
			}
		})
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*rows), "µs/row")
}
