package boltfile

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

// withFreePages returns a file in which used and free pages alternate, and which has no list of them.
func withFreePages(t *testing.T, rows uint64) (path string) {
	path = filepath.Join(t.TempDir(), "db")
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true, NoFreelistSync: true})
	require.NoError(t, err)
	for _, every := range []uint64{1, 16} {
		require.NoError(t, db.Update(func(tx *bbolt.Tx) error {
			b, err := tx.CreateBucketIfNotExists([]byte("key"))
			for n := uint64(0); n < rows && err == nil; n += every {
				err = b.Put(binary.BigEndian.AppendUint64(nil, n), make([]byte, 900))
			}
			return err
		}))
	}
	require.NoError(t, db.Close())
	return path
}

func openBolt(t *testing.T, path string) *bbolt.DB {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true, NoFreelistSync: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func TestTheUnusedPagesAreThoseThatBboltWouldFind(t *testing.T) {
	path := withFreePages(t, 2000)
	var unused PageSet
	require.NoError(t, View(path, func(f *File) error {
		buckets, err := f.Buckets()
		require.NoError(t, err)
		defer func() { unused = f.Unused() }()
		return f.Scan(buckets["key"], func(_, _ []byte) error { return nil })
	}))
	db := openBolt(t, path)
	require.Greater(t, db.Stats().FreePageN, 100)
	require.EqualValues(t, db.Stats().FreePageN, unused.Count())
	require.NoError(t, db.View(func(tx *bbolt.Tx) error {
		for id := range unused.All() {
			page, err := tx.Page(int(id))
			require.NoError(t, err)
			require.Equal(t, "free", page.Type)
		}
		return nil
	}))
}

func TestBboltLeavesHiddenPagesAloneAndFindsThemAtItsNextOpening(t *testing.T) {
	path := withFreePages(t, 2000)
	require.NoError(t, HideFreePages(path))
	hidden, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, HideFreePages(path))
	again, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, hidden, again, "a row of crashes must not grow the file")

	db := openBolt(t, path)
	require.Zero(t, db.Stats().FreePageN)
	require.Error(t, HideFreePages(path), "bbolt has the file open")
	require.NoError(t, db.Update(func(tx *bbolt.Tx) error { return tx.Bucket([]byte("key")).Put([]byte("new"), make([]byte, 9000)) }))
	require.NoError(t, db.Close())

	db = openBolt(t, path)
	require.Greater(t, db.Stats().FreePageN, 100)
	require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
}
