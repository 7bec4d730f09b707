package sums

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
)

func readAll(tx backend.ReadTx, read func(backend.ReadTx)) {
	tx.RLock()
	defer tx.RUnlock()
	read(tx)
}

func rangeAll(tx backend.ReadTx) {
	tx.UnsafeRange(schema.Key, revisionBytes(1), revisionBytes(1<<40), 0)
}

func visitAll(bucket backend.Bucket) func(backend.ReadTx) {
	return func(tx backend.ReadTx) { _ = tx.UnsafeForEach(bucket, func(_, _ []byte) error { return nil }) }
}

// dropLastRow shortens each leaf that holds the text by one row.
func dropLastRow(b []byte, text string) {
	for at := 0; at < len(b); at += pageBytes {
		if page := b[at:][:pageBytes]; bytes.Contains(page, []byte(text)) && page[8] == 2 {
			binary.NativeEndian.PutUint16(page[10:], binary.NativeEndian.Uint16(page[10:])-1)
		}
	}
}

func TestARowThatVanishesIsMissed(t *testing.T) {
	for name, c := range map[string]struct {
		near string
		read func(*store)
	}{
		"a watcher's range":  {"value0000100", func(s *store) { readAll(s.backend.ReadTx(), rangeAll) }},
		"the very last row":  {"value0000499", func(s *store) { readAll(s.backend.ReadTx(), rangeAll) }},
		"a concurrent range": {"value0000100", func(s *store) { readAll(s.backend.ConcurrentReadTx(), rangeAll) }},
		"etcd's hash":        {"value0000100", func(s *store) { readAll(s.backend.ReadTx(), visitAll(schema.Key)) }},
		"a list":             {"value0000100", func(s *store) { _, _ = s.Range(t.Context(), []byte("k"), []byte("l"), mvcc.RangeOptions{}) }},
		"all users":          {"user0100", func(s *store) { readAll(s.backend.ReadTx(), visitAll(schema.AuthUsers)) }},
		"one user": {"user0499", func(s *store) {
			s.write(func(tx backend.BatchTx) { tx.UnsafeRange(schema.AuthUsers, []byte("user0499"), nil, 0) })
		}},
	} {
		path := newPath(t)
		s := summed(t, path).fill(500, 100)
		s.write(func(tx backend.BatchTx) {
			for i := range 500 {
				tx.UnsafePut(schema.AuthUsers, fmt.Appendf(nil, "user%04d", i), make([]byte, 100))
			}
		})
		s.backend.ForceCommit()
		s.Put([]byte("z"), nil, lease.NoLease) // until a write, readers keep their copy of the last commit's rows
		require.NoError(t, caught(func() { c.read(s) }), name)
		edit(t, path, func(b []byte) { dropLastRow(b, c.near) })
		requireDamaged(t, caught(func() { c.read(s) }), name)
	}
}

// bbolt copies a row's neighbours when it writes their page.
func TestACommitDoesNotSumDamageIn(t *testing.T) {
	path := newPath(t)
	s := summed(t, path).fill(10, 20)
	edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte("value0000009"), []byte("value0000008"))) })
	s.fill(10, 20).close()
	requireDamaged(t, Scrub(path))
}

// spoiler lets damage come and go while a snapshot is being sent.
type spoiler struct {
	bytes.Buffer
	before func(sent int)
}

func (s *spoiler) Write(p []byte) (int, error) {
	s.before(s.Len())
	return s.Buffer.Write(p)
}

func TestASnapshotIsCompleteOnlyIfWhatWasSentIsSound(t *testing.T) {
	path := newPath(t)
	s := summed(t, path).fill(2000, 1000)
	b := s.backend.(*Backend)
	snapshot, out := b.Snapshot(), &spoiler{before: func(int) {}}
	n, err := snapshot.WriteTo(out)
	require.NoError(t, err)
	require.Equal(t, snapshot.Size(), n)
	saved := filepath.Join(t.TempDir(), "saved")
	require.NoError(t, os.WriteFile(saved, out.Bytes(), 0o600))
	_, err = prove(saved, required, "")
	require.NoError(t, err)

	var damage atomic.Value
	b.fail = func(err error) { damage.Store(err) }
	out = &spoiler{before: func(sent int) {
		if sent == 0 {
			require.NoError(t, b.Scrub(t.Context())) // by when the snapshot's own proof has most likely ended too
			edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte("value0001999"), []byte("value0001990"))) })
		}
	}}
	_, err = snapshot.WriteTo(out)
	requireDamaged(t, err)
	requireDamaged(t, damage.Load().(error))
	require.Less(t, int64(out.Len()), snapshot.Size())
}

// A false alarm would stop every member of a cluster at once.
func TestEveryKindOfReaderPassesUnderLoad(t *testing.T) {
	slow.Test(t)
	path := newPath(t)
	s := summed(t, path).fill(1, 1)
	var done atomic.Bool
	var readers sync.WaitGroup
	for _, read := range []func(){
		func() {
			_, _ = s.Range(t.Context(), []byte("k"), []byte("l"), mvcc.RangeOptions{Rev: max(s.FirstRev(), 1)})
		},
		func() { _, _ = s.Range(t.Context(), []byte("k"), []byte("l"), mvcc.RangeOptions{}) },
		func() { readAll(s.backend.ReadTx(), rangeAll) },
		func() { readAll(s.backend.ConcurrentReadTx(), rangeAll) },
		func() { _, _, _ = s.HashStorage().HashByRev(0) },
		func() { readAll(s.backend.ReadTx(), visitAll(schema.Lease)) },
		func() {
			readAll(s.backend.ReadTx(), func(tx backend.ReadTx) { tx.UnsafeRange(schema.Lease, []byte{3}, nil, 0) })
		},
		func() {
			snapshot := s.backend.Snapshot()
			defer snapshot.Close()
			_, err := snapshot.WriteTo(io.Discard)
			assert.NoError(t, err)
		},
	} {
		readers.Go(func() {
			for !done.Load() {
				read()
			}
		})
	}
	random := rand.New(rand.NewPCG(3, 4))
	key := func() []byte { return fmt.Appendf(nil, "key%03d", random.IntN(300)) }
	for i := range 6000 {
		switch n := random.IntN(100); {
		case i%2000 == 1999:
			require.NoError(t, s.backend.Defrag())
		case i%200 == 199:
			s.compact(s.Rev() - int64(random.IntN(20)))
		case n < 5:
			s.write(func(tx backend.BatchTx) { tx.UnsafeDelete(schema.Lease, []byte{byte(n)}) })
		case n < 15:
			s.write(func(tx backend.BatchTx) { tx.UnsafePut(schema.Lease, []byte{byte(n % 5)}, key()) })
		default:
			txn := s.Write(traceutil.TODO())
			for range 1 + n%3 {
				txn.Put(key(), make([]byte, random.IntN(300)), lease.NoLease)
			}
			txn.DeleteRange(key(), nil)
			txn.End()
		}
	}
	done.Store(true)
	readers.Wait()
	s.close()
	require.NoError(t, Scrub(path))
}

func TestCopiesAreComparedAtOneEntry(t *testing.T) {
	type copy struct {
		*store
		*Backend
	}
	var index uint64
	open := func(path string) copy {
		s := summed(t, path)
		b := s.backend.(*Backend)
		b.applying = func() uint64 { return index }
		return copy{s, b}
	}
	apply := func(values map[copy]string) Mark {
		index++
		var last Mark
		for c, value := range values {
			c.Put([]byte("k"), []byte(value), lease.NoLease)
			last, _ = c.MarkAt(fleet.Index(index))
		}
		return last
	}
	markOf := func(c copy) Mark { m, _ := c.MarkAt(fleet.Index(index)); return m }
	leader, follower := open(newPath(t)), open(newPath(t))
	agreed := apply(map[copy]string{leader: "a", follower: "a"})
	apply(map[copy]string{leader: "b", follower: "wrong"})
	apply(map[copy]string{leader: "c", follower: "c"})
	<-leader.compact(leader.Rev())
	<-follower.compact(follower.Rev())
	require.Equal(t, Same, follower.Compare(agreed), "a follower that is ahead looks back")
	require.Equal(t, Different, follower.Compare(markOf(leader)))

	for range 2 * keptMarks {
		apply(map[copy]string{follower: "d"})
	}
	require.Equal(t, Unknown, follower.Compare(agreed))

	leader, follower = open(newPath(t)), open(newPath(t))
	index++
	leader.write(func(tx backend.BatchTx) { tx.UnsafePut(schema.Lease, []byte("id"), []byte("30 s left")) })
	require.Equal(t, Different, follower.Compare(markOf(leader)))
	follower.write(func(tx backend.BatchTx) { tx.UnsafePut(schema.Lease, []byte("id"), []byte("90 s left")) })
	require.Equal(t, Same, follower.Compare(markOf(leader)))
	index++
	follower.write(func(tx backend.BatchTx) { tx.UnsafePut(schema.AuthRoles, []byte("root"), nil) })
	require.Equal(t, Different, follower.Compare(markOf(leader)))
}
