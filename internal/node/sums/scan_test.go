package sums

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/lab/slow"
	"requorum/internal/node/boltfile"
)

// rowsOf reads a file as etcd would: each row by a walk, and again by a search.
func rowsOf(t *testing.T, path string) map[[2]string]string {
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	rows := map[[2]string]string{}
	require.NoError(t, db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(key, _ []byte) error {
				rows[[2]string{string(name), string(key)}] = string(b.Get(key))
				return nil
			})
		})
	}))
	return rows
}

func TestDamageIsFoundUnlessItChangesNoRow(t *testing.T) {
	slow.Test(t)
	path := newPath(t)
	s := summed(t, path).fill(600, 40).fill(20, 9000)
	<-s.compact(s.Rev())
	require.NoError(t, s.backend.(*Backend).Backend.Defrag()) // which leaves no earlier root page: that is the next test
	s.close()
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	want, random, found := rowsOf(t, path), rand.New(rand.NewPCG(1, 2)), 0
	var used int
	for used = len(sound) / pageBytes; bytes.Count(sound[(used-1)*pageBytes:][:pageBytes], []byte{0}) == pageBytes; {
		used--
	}
	// A meta page has a checksum of its own. Without it a file is one commit older, which the log makes good.
	page := func(b []byte) []byte { return b[(2+random.IntN(used-2))*pageBytes:][:pageBytes] }
	const tries = 3000
	for i := range tries {
		edit(t, path, func(b []byte) {
			switch copy(b, sound); i % 4 {
			case 0:
				page(b)[random.IntN(pageBytes)] ^= 1 << random.IntN(8)
			case 1, 2: // the heads of the page and of its rows
				page(b)[random.IntN(100)] ^= 1 << random.IntN(8)
			default: // a write that went to the wrong place
				copy(page(b)[8:], page(sound)[8:])
			}
		})
		if err := Scrub(path); err != nil {
			requireDamaged(t, err, i)
			found++
		} else {
			require.True(t, maps.Equal(want, rowsOf(t, path)), "try %d changed a row", i)
		}
	}
	t.Logf("%d of %d were found, and the rest changed no row", found, tries)
	require.Greater(t, found, tries/3)
}

// An earlier root page makes a whole, earlier commit. In a stopped member that is as if it had crashed
// sooner, and the log makes it good. A running member knows better.
func TestAnEarlierRootIsNeverSent(t *testing.T) {
	path := newPath(t)
	s := summed(t, path).fill(100, 40)
	root := func() (at int) {
		require.NoError(t, boltfile.View(path, func(f *boltfile.File) error { at = int(f.Root) * pageBytes; return nil }))
		return at
	}
	pinned, earlier, want := s.backend.Snapshot(), root(), copyRows(t, path)
	defer pinned.Close()
	s.fill(100, 40)
	snapshot := s.backend.(*Backend).snapshot()
	defer snapshot.Close()
	edit(t, path, func(b []byte) { copy(b[root():][8:pageBytes], b[earlier:][8:pageBytes]) })
	require.NoError(t, Scrub(path))
	require.True(t, maps.Equal(want, copyRows(t, path)))
	require.ErrorContains(t, caught(func() { _ = snapshot.prove(t.Context(), snapshot.file()) }), "went back from entry 200 to 100")
}

// copyRows is rowsOf for a file that is in use.
func copyRows(t *testing.T, path string) map[[2]string]string {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Dir(path))))
	return rowsOf(t, filepath.Join(dir, databaseName))
}

func TestEveryBucketIsCovered(t *testing.T) {
	for _, bucket := range schema.AllBuckets {
		for _, part := range []string{"name-", "text-"} {
			path, text := newPath(t), part+bucket.String()+"."
			if bucket.ID() == schema.Key.ID() {
				text = "value0000003"
			}
			summed(t, path).fill(10, 20).close()
			edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte(text), []byte(text[:len(text)-1]+"!"))) })
			_, err := Open(path)
			requireDamaged(t, err, text)
		}
	}
}

func TestOnlyWhatAnotherEtcdHasRunOnIsAdopted(t *testing.T) {
	path := newPath(t)
	stock(t, path).fill(10, 20).close()
	summed(t, path).fill(10, 20).close()
	stock(t, path).fill(10, 20).close() // a downgrade leaves the digest behind
	require.NoError(t, Scrub(path))
	summed(t, path).fill(0x0100-30, 20).close()
	sound, err := os.ReadFile(path)
	require.NoError(t, err)

	for from, to := range map[string]string{
		ownName: "requorum.sumz",
		"consistent_index\x00\x00\x00\x00\x00\x00\x01\x00": "consistent_index\x00\x00\x00\x00\x00\x00\x01\x01",
		`"swept":0`: `"swept":1`,
	} {
		require.Contains(t, string(sound), from)
		edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(sound, []byte(from), []byte(to))) })
		_, err := Open(path)
		requireDamaged(t, err, from)
	}
	require.NoError(t, Resum(path))
	require.NoError(t, Scrub(path))
}

// Another etcd must see the same keys in a summed file, and nothing that it would set to work on at boot.
func TestAnInterruptedCompactionIsResumedOnlyUnderTheSums(t *testing.T) {
	for name, first := range map[string]func(testing.TB, string) *store{"summed": summed, "adopted": stock} {
		t.Run(name, func(t *testing.T) {
			path := newPath(t)
			s := first(t, path).fill(300, 20).fill(300, 20)
			want, _, err := s.HashStorage().HashByRev(0)
			require.NoError(t, err)
			mvcc.SetScheduledCompact(s.backend.BatchTx(), s.Rev())
			s.close()
			table, err := Open(path)
			require.NoError(t, err)
			require.EqualValues(t, 600, table.digest.Buckets[keyName].Rows)
			stock(t, path).close()
			require.NoError(t, Scrub(path))

			s = summed(t, path)
			require.Equal(t, want.Revision, s.FirstRev())
			s.fill(1, 20)
			<-s.compact(want.Revision + 1)
			s.close()
			table, err = Open(path)
			require.NoError(t, err)
			require.EqualValues(t, 300, table.digest.Buckets[keyName].Rows)
			require.Equal(t, table.compacted, table.digest.Swept)
		})
	}
}

func TestANewerDigestIsNotCalledDamage(t *testing.T) {
	text := []byte(`{"format":2}`)
	sum := checksumOf(digestKey, text)
	_, err := parseDigest(digestKey, append([]byte{byte(sum >> 24), byte(sum >> 16), byte(sum >> 8), byte(sum)}, text...))
	require.EqualError(t, err, "the database's digest has format 2, and this program reads up to 1: upgrade it")
}

// A transaction that reads at revision -1 fails or not by the first revision, so all members must agree on it.
func TestACompactionAtZeroIsNotTakenForNone(t *testing.T) {
	for name, first := range map[string]func(testing.TB, string) *store{"summed": summed, "adopted": stock} {
		t.Run(name, func(t *testing.T) {
			path := newPath(t)
			first(t, path).fill(3, 20).close()
			s := summed(t, path)
			require.EqualValues(t, -1, s.FirstRev())
			s.close()

			path = newPath(t)
			s = first(t, path).fill(3, 20)
			<-s.compact(0)
			require.EqualValues(t, 0, s.FirstRev())
			s.close()
			s = summed(t, path)
			defer s.close()
			require.EqualValues(t, 0, s.FirstRev())
		})
	}
}
