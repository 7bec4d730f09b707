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
func withFreePages(t *testing.T, rows uint64) (path string) {
	path = filepath.Join(t.TempDir(), "db")
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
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
	path := withFreePages(t, 100)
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

func forgetFreePages(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	ForgetFreePages(content[:MetaPages*os.Getpagesize()])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.False(t, ListsFreePages(path))
}

// freeByBbolt also has bbolt check that each page is either used or free, before and after a commit.
func freeByBbolt(t *testing.T, path string) int {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	require.NoError(t, err)
	defer db.Close()
	free, check := db.Stats().FreePageN, func(tx *bbolt.Tx) error { return <-tx.Check() }
	require.NoError(t, db.View(check))
	require.NoError(t, db.Update(func(tx *bbolt.Tx) error { return tx.Bucket([]byte("key")).Put([]byte("new"), make([]byte, 9000)) }))
	require.NoError(t, db.View(check))
	return free
}

func TestASavedListHasTheFreePagesThatBboltWouldFind(t *testing.T) {
	for _, rows := range []uint64{100, 20_000} { // a list of one page, and one of several
		theirs, ours := withFreePages(t, rows), withFreePages(t, rows)
		forgetFreePages(t, theirs)
		forgetFreePages(t, ours)
		f, err := Open(ours)
		require.NoError(t, err)
		defer f.Close()
		buckets, err := f.Buckets()
		require.NoError(t, err)
		require.NoError(t, f.Scan(buckets["key"], func(_, _ []byte) error { return nil }))
		require.NoError(t, f.SaveFreePages())
		require.True(t, ListsFreePages(ours))
		require.NoError(t, checkWithFreePages(ours))
		want := freeByBbolt(t, theirs)
		require.Greater(t, want, int(rows/20))
		require.Equal(t, want, freeByBbolt(t, ours))
	}
}
