package etcdhooks

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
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
		want, rows := history(), make(chan []IndexRow, 2)
		var all []IndexRow
		tx := s.Backend().ReadTx()
		tx.RLock()
		require.NoError(t, tx.UnsafeForEach(schema.Key, func(revision, value []byte) error {
			all = append(all, NewIndexRow(revision, value))
			return nil
		}))
		tx.RUnlock()
		rows <- nil
		rows <- all[missing:]
		close(rows)
		index := BuildIndex(s, rows)

		OfferIndex(s, index)
		(*Lessor(s)).Recover(s.Backend(), nil)
		require.NoError(t, kv.Restore(nil))
		(*Transport(s)).RemoveAllPeers()
		require.Equal(t, missing == 0, index.Used())
		require.Equal(t, want, history())
		require.ElementsMatch(t, []string{"first", "leased"}, (*Lessor(s)).Lookup(7).Keys())
		require.Equal(t, last+1, kv.Put([]byte("next"), nil, 0))
	}
}
