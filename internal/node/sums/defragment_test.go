package sums

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/lab/slow"
	"requorum/internal/node/boltfile"
)

func requireNoCopyBeside(t *testing.T, path string) {
	t.Helper()
	copies, err := filepath.Glob(filepath.Join(filepath.Dir(path), "db.tmp.*"))
	require.NoError(t, err)
	require.Empty(t, copies)
}

// Two stores get the same writes. One is defragmented meanwhile, a commit at a time.
func TestADefragmentationFollowsWhatIsWrittenMeanwhile(t *testing.T) {
	slow.Test(t)
	paths := []string{newPath(t), newPath(t)}
	packed, plain := summed(t, paths[0]).fill(3*commitRows, 10), summed(t, paths[1]).fill(3*commitRows, 10)
	churn := func(keys int) {
		for _, s := range []*store{packed, plain} {
			s.DeleteRange([]byte("key0025000"), []byte("key0025100")) // ahead of the copy at first, and then behind it
			<-s.fill(keys, 20).compact(s.Rev())
			s.Put([]byte("uncommitted"), nil, lease.NoLease)
			s.write(func(tx backend.BatchTx) { tx.UnsafePut(schema.Lease, []byte{byte(keys)}, []byte("lease")) })
		}
	}
	c, err := packed.backend.(*Backend).beginCopy()
	require.NoError(t, err)
	require.NoError(t, c.copySnapshot())
	churn(3*commitRows + 1)
	commits := 0
	for caughtUp := false; !caughtUp; commits++ {
		caughtUp, err = c.advance()
		require.NoError(t, err)
		churn(1500 + commits)
	}
	require.Greater(t, commits, 2)
	old, err := c.finish()
	require.NoError(t, err)
	require.NoError(t, old.Close())
	require.NoError(t, Scrub(paths[0]), "a crash would leave a whole database")
	churn(10)
	packed.close()
	plain.close()
	require.NoError(t, Scrub(paths[0]))
	require.Equal(t, rowsOf(t, paths[1]), rowsOf(t, paths[0]))
	requireNoCopyBeside(t, paths[0])
}

func TestADefragmentationLeavesTheFileToASnapshot(t *testing.T) {
	for name, install := range map[string]func(b *Backend, path string) (resume func(), expected bool){
		"that has come": func(*Backend, string) (func(), bool) { return func() {}, true },
		"that has the path": func(_ *Backend, path string) (func(), bool) {
			require.NoError(t, os.Rename(newPath(t), path))
			return func() {}, false
		},
	} {
		path := newPath(t)
		s := summed(t, path).fill(100, 10)
		b := s.backend.(*Backend)
		var before os.FileInfo
		b.holdInstalls = func() (resume func(), expected bool) {
			resume, expected = install(b, path)
			before, _ = os.Stat(path)
			return resume, expected
		}
		require.ErrorIs(t, b.Defrag(), errReplaced, name)
		after, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after), name)
		requireNoCopyBeside(t, path)
		s.fill(1, 1).close()
	}
}

func TestADefragmentedCopyThatDoesNotAddUpIsNotUsed(t *testing.T) {
	path := newPath(t)
	s := summed(t, path).fill(100, 10)
	b := s.backend.(*Backend)
	b.holdInstalls = func() (func(), bool) {
		<-s.fill(10, 10).compact(s.Rev())
		b.packed.deleted = nil
		return func() {}, false
	}
	requireDamaged(t, b.Defrag())
	requireNoCopyBeside(t, path)
	s.fill(1, 1).close()
	require.NoError(t, Scrub(path))
}

func TestADefragmentationReadsNoOldRowUnderTheLock(t *testing.T) {
	path := newPath(t)
	s := summed(t, path).fill(5000, 100).fill(2500, 100)
	defer s.close()
	<-s.compact(s.Rev())
	b, reads := s.backend.(*Backend), counting{locked: new(atomic.Int64)}
	reads.Backend = b.Backend
	b.batch.writer.src = reads.BatchTx()
	size := b.Size()
	require.NoError(t, b.Defrag())
	require.Zero(t, reads.locked.Load())
	require.Less(t, b.Size(), size*3/4)
	require.NoError(t, Scrub(path))
}

func TestRowsThatAreSortedOnDiskComeAsTheTreeHasThem(t *testing.T) {
	path := newPath(t)
	s := summed(t, path).fill(6000, 500).fill(3000, 700).fill(30, 3*pieceBytes)
	defer s.close()
	s.DeleteRange([]byte("key0001000"), []byte("key0002000"))
	<-s.compact(s.Rev())
	snapshot := s.backend.(*Backend).snapshot()
	defer snapshot.Close()
	var walked, sorted []keyRow
	into := func(list *[]keyRow) boltfile.Visitor {
		return func(key, value []byte) error {
			*list = append(*list, keyRowOf(key, value))
			return nil
		}
	}
	require.NoError(t, snapshot.proveShowing(snapshot.file(), true, into(&walked)))
	require.NoError(t, snapshot.sortOnDisk(filepath.Dir(path), into(&sorted)))
	require.GreaterOrEqual(t, len(walked), 5000)
	require.Equal(t, walked, sorted)

	full := errors.New("the disk is full")
	require.ErrorIs(t, snapshot.sortOnDisk(filepath.Dir(path), func(_, _ []byte) error { return full }), full)
	require.ErrorIs(t, snapshot.inOrder(filepath.Dir(path), func(_, _ []byte) error { return full }), full, "which is no damage")
	requireNoCopyBeside(t, path)
}
