package traffic

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/node/sums"
)

// withEtcdsStore opens a database as stock etcd does.
func withEtcdsStore(t *testing.T, path string, use func(mvcc.KV)) {
	db := backend.NewDefaultBackend(zap.NewNop(), path)
	store := mvcc.NewStore(zap.NewNop(), db, &lease.FakeLessor{}, mvcc.StoreConfig{})
	use(store)
	require.NoError(t, store.Close())
	require.NoError(t, db.Close())
}

func TestAFileThatIsAgedOfflineHasTheDrillsData(t *testing.T) {
	const keys = 1000
	tenant := &Tenant{Config: Config{Cluster: "shop", PreloadBytes: keys * preloadValue}}
	var hashes []uint32
	for range 2 {
		path := filepath.Join(t.TempDir(), "db")
		withEtcdsStore(t, path, func(mvcc.KV) {})
		require.NoError(t, AgeFile(path, tenant.Cluster, tenant.PreloadBytes))
		require.NoError(t, sums.Scrub(path))

		db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
		require.NoError(t, err)
		require.NoError(t, db.View(func(tx *bbolt.Tx) error {
			require.Equal(t, 2*keys, tx.Bucket(schema.Key.Name()).Stats().KeyN, "the last updates' first versions are left")
			return <-tx.Check()
		}))
		require.NoError(t, db.Close())

		withEtcdsStore(t, path, func(store mvcc.KV) {
			found, err := store.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})
			require.NoError(t, err)
			require.Len(t, found.KVs, keys)
			for i, kv := range found.KVs {
				require.Equal(t, []any{preloadKey(i), tenant.preloaded(i), int64(2)}, []any{string(kv.Key), string(kv.Value), kv.Version})
			}
			hash, _, err := store.HashStorage().HashByRev(0)
			require.NoError(t, err)
			hashes = append(hashes, hash.Hash)
			_, err = store.Compact(traceutil.TODO(), 2)
			require.ErrorIs(t, err, mvcc.ErrCompacted)
		})
	}
	require.Equal(t, hashes[0], hashes[1], "a cluster's members must get the same rows")
}

func TestADatabaseWithKeysIsNotAgedOffline(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	withEtcdsStore(t, path, func(store mvcc.KV) { store.Put([]byte("kept"), nil, lease.NoLease) })
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	require.ErrorContains(t, AgeFile(path, "shop", 1<<20), "never had a key")
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, before, after)
}
