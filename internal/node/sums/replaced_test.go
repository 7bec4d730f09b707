package sums

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// installs returns the first backend of a server, and a function that replaces the one in use
// with one that has so many keys, and closes it.
func installs(t *testing.T) (first *Backend, install func(keys int)) {
	var g Guard
	var current *store
	install = func(keys int) {
		old := current
		current = summed(t, newPath(t)).fill(keys, 10)
		b := current.backend.(*Backend)
		b.inUse = g.Backend
		g.current.Store(b)
		if old != nil {
			old.close()
		}
	}
	install(1)
	t.Cleanup(func() { current.close() })
	return g.Backend(), install
}

func TestAReaderOfAReplacedBackendReadsTheOneInUse(t *testing.T) {
	first, install := installs(t)
	tx := first.ReadTx()
	for keys := 2; keys <= 3; keys++ {
		install(keys)
		tx.RLock()
		index, _ := schema.UnsafeReadConsistentIndex(tx)
		users := 0
		err := tx.UnsafeForEach(schema.AuthUsers, func(_, _ []byte) error { users++; return nil })
		tx.RUnlock()
		require.NoError(t, err)
		require.EqualValues(t, keys, index)
		require.Equal(t, 1, users)
	}
}

func TestAConcurrentReaderOfAReplacedBackendReadsTheOneInUse(t *testing.T) {
	first, install := installs(t)
	install(3)
	tx := first.ConcurrentReadTx()
	defer tx.RUnlock()
	at := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	rows, _ := tx.UnsafeRange(schema.Key, at(1), at(100), 0)
	require.GreaterOrEqual(t, len(rows), 3) // the rows of the last commit may come twice
}

func TestASnapshotOfAReplacedBackendIsOfTheOneInUse(t *testing.T) {
	first, install := installs(t)
	install(3)
	require.NoError(t, first.Scrub(t.Context()))
	taken := first.snapshot()
	require.EqualValues(t, 3, taken.applied)
	for _, s := range []backend.Snapshot{taken, first.Export()} {
		_, err := s.WriteTo(io.Discard)
		require.NoError(t, err)
		require.NoError(t, s.Close())
	}
}
