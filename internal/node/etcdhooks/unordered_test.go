package etcdhooks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestRowsInNoOrderMakeTheSameIndex(t *testing.T) {
	const compacted, keys = 15_000, 9000
	// A compaction that is said to have ended, and has not, leaves keys with several earlier rows.
	for _, swept := range []int64{compacted, compacted + keys + 100} {
		s := serve(t, func(s *etcdserver.EtcdServer) {
			UseBackend(s, s.Backend(), func(raw backend.Backend) backend.Backend { return raw })
		})
		must[*pb.LeaseGrantResponse](t)(s.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 7, TTL: 600}))
		kv := s.KV()
		for _, key := range []string{"leased", "let go", "deleted"} {
			kv.Put([]byte(key), []byte("old"), 7)
		}
		for i := range 25_000 {
			kv.Put(fmt.Append(nil, i%keys), fmt.Append(nil, i), 0)
		}
		kv.Put([]byte("let go"), []byte("new"), 0)
		_, last := kv.DeleteRange([]byte("deleted"), nil)
		done, err := kv.Compact(traceutil.TODO(), compacted)
		require.NoError(t, err)
		<-done
		kv.Commit()
		history := func() (all []string) {
			for _, revision := range []int64{compacted, 20_000, last - 1, 0} {
				found, err := kv.Range(t.Context(), []byte{0}, []byte{0xff}, mvcc.RangeOptions{Rev: revision})
				require.NoError(t, err)
				all = append(all, fmt.Sprint(found.Rev, found.KVs))
			}
			return all
		}
		want := history()
		var rows [][2][]byte
		tx := s.Backend().ReadTx()
		tx.RLock()
		_ = tx.UnsafeForEach(schema.Key, func(revision, value []byte) error {
			rows = append(rows, [2][]byte{slices.Clone(revision), slices.Clone(value)})
			return nil
		})
		tx.RUnlock()
		rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		index := BuildIndexUnordered(s, swept, func(add func(revision, value []byte)) {
			for _, row := range rows {
				add(row[0], row[1])
			}
		})

		index.Offer(s, func(backend.Backend) bool { return true })
		(*Lessor(s)).Recover(s.Backend(), nil)
		require.NoError(t, kv.Restore(nil))
		(*Transport(s)).RemoveAllPeers()
		require.Equal(t, swept == compacted, index.Used())
		require.Equal(t, want, history())
		require.Equal(t, []string{"leased"}, (*Lessor(s)).Lookup(7).Keys())
		require.Equal(t, last+1, kv.Put([]byte("next"), nil, 0))
	}
}
