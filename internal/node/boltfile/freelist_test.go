package boltfile

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"

	"requorum/internal/core/fleet"
)

// withFreePages returns a file in which used and free pages alternate, and which lists the free ones.
func withFreePages(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "db")
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	for _, every := range []uint64{1, 16} {
		require.NoError(t, db.Update(func(tx *bbolt.Tx) error {
			b, err := tx.CreateBucketIfNotExists([]byte("key"))
			for n := uint64(0); n < 100 && err == nil; n += every {
				err = b.Put(binary.BigEndian.AppendUint64(nil, n), make([]byte, 900))
			}
			return err
		}))
	}
	require.NoError(t, db.Close())
	return path
}

func checkWithFreePages(path string) error {
	return View(path, func(f *File) error {
		buckets, err := f.Buckets()
		if err == nil {
			err = f.Scan(buckets["key"], func(_, _ []byte) error { return nil })
		}
		if err == nil {
			err = f.CheckFreePages()
		}
		return err
	})
}

func TestAnyFlippedBitInAListOfFreePagesIsFound(t *testing.T) {
	path := withFreePages(t)
	require.True(t, ListsFreePages(path))
	require.NoError(t, checkWithFreePages(path))
	f, err := Open(path)
	require.NoError(t, err)
	defer f.Close()
	page, err := f.freeListPage()
	require.NoError(t, err)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	at := int(page) * int(f.PageSize)
	count := node(sound[at:]).count()
	require.Greater(t, count, 5)
	for bit := range 8 * (pageHeadBytes + 8*count) {
		if bit/8 >= 10 && bit/8 < pageHeadBytes { // a smaller count only leaves pages unused
			continue
		}
		flipped := slices.Clone(sound[:f.Bytes()])
		flipped[at+bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(checkWithFreePages(path)), "bit %d", bit)
	}
}

func TestBboltFindsTheFreePagesOfAFileThatHasForgottenThem(t *testing.T) {
	path := withFreePages(t)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	ForgetFreePages(content[:MetaPages*os.Getpagesize()])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.False(t, ListsFreePages(path))
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	require.NoError(t, err)
	defer db.Close()
	require.Greater(t, db.Stats().FreePageN, 5)
	require.NoError(t, db.View(func(tx *bbolt.Tx) error { return <-tx.Check() }))
}
