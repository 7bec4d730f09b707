package sums

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/lab/slow"
)

// relive plays the first steps of a history that the seed draws: puts, deletions, compactions that may be cut
// short, and restarts, which each copy has at times of its own. It returns the table of the stopped copy.
func relive(t *testing.T, seed uint64, steps int, first string) (*Table, string) {
	path, history := newPath(t), rand.New(rand.NewPCG(seed, 0))
	s := summed(t, path)
	s.Put([]byte("first"), []byte(first), lease.NoLease)
	var compacted int64
	for i := range steps {
		key := fmt.Append(nil, "key", history.IntN(40))
		switch draw := history.IntN(100); {
		case draw < 70:
			s.Put(key, fmt.Append(nil, i), lease.NoLease)
		case draw < 98:
			s.DeleteRange(key, append(key, '5'))
		default:
			if at := s.Rev() - history.Int64N(3); at > compacted {
				compacted = at
				if done := s.compact(at); rand.IntN(2) == 0 {
					<-done
				}
			}
		}
		if rand.IntN(200) == 0 {
			s.close()
			s = summed(t, path)
		}
	}
	s.close()
	table, err := Read(path)
	require.NoError(t, err)
	return table, path
}

// currentDiffers is the second comparison, of an old copy's current rows.
func currentDiffers(t *testing.T, path string, newer *Table) *fleet.Difference {
	old, err := Read(path)
	require.NoError(t, err)
	h, all := old.Rows(old.Heading().End)
	all, err = Current(path, all)
	require.NoError(t, err)
	return rows.CompareCurrent(rows.Of(h, all), rows.Of(newer.Rows(h.End)))
}

func TestACompactionBeforeAnOldCopysEndExcusesNoCurrentKey(t *testing.T) {
	for first, differs := range map[string]bool{"lost": false, "deleted": true} {
		path := newPath(t)
		old, members := summed(t, path), summed(t, newPath(t))
		old.Put([]byte("lost"), nil, lease.NoLease)
		members.Put([]byte(first), nil, lease.NoLease)
		for _, s := range []*store{old, members} {
			s.Put([]byte("deleted"), nil, lease.NoLease)
			s.DeleteRange([]byte("deleted"), nil)
			s.Put([]byte("twice"), nil, lease.NoLease)
			s.Put([]byte("twice"), nil, lease.NoLease)
		}
		members.Put([]byte("lost"), nil, lease.NoLease)
		<-members.compact(old.Rev())
		newer := members.backend.(*Backend).Table
		require.Nil(t, old.backend.(*Backend).DiffersFrom(newer), "the first comparison excuses it")
		old.close()
		require.Equal(t, differs, currentDiffers(t, path, newer) != nil)
		members.close()
	}
}

func TestEveryCompactionUpToAnOldCopysEndKeepsItsCurrentRows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		old, path := relive(t, seed, 150, "right")
		_, later := relive(t, seed, 150, "right")
		s, h := summed(t, later), old.Heading()
		if at := h.Revision - fleet.Revision(seed%4); at > h.Compacted {
			s.DeleteRange([]byte("a"), []byte("z"))
			<-s.compact(int64(at))
			require.Nil(t, currentDiffers(t, path, s.backend.(*Backend).Table), "seed %d", seed)
		}
		s.close()
	}
}

func TestAnOldCopyIsComparedWhateverHasHappenedSince(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(40) {
		early := 1 + rand.IntN(300)
		late := early + rand.IntN(2)*rand.IntN(300)
		old, path := relive(t, seed, early, "right")
		right, _ := relive(t, seed, late, "right")
		wrong, _ := relive(t, seed, late, "wrong")
		require.Nil(t, old.DiffersFrom(right), "seed %d, after %d and %d steps", seed, early, late)
		require.Nil(t, currentDiffers(t, path, right), "seed %d, after %d and %d steps", seed, early, late)
		found := old.DiffersFrom(wrong)
		require.NotNil(t, found, "seed %d, after %d and %d steps", seed, early, late)
		require.EqualValues(t, 2, found.At)
	}
}

func TestCopiesSumTheirKeysAlikeWhateverTheirRestarts(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	compared := 0
	for seed := range uint64(20) {
		one, _ := relive(t, seed, 200, "right")
		other, _ := relive(t, seed, 200+int(seed%2), "right")
		wrong, _ := relive(t, seed, 200, "wrong")
		at := one.Heading().Revision
		sum, wrongSum := one.KeysThrough(at), wrong.KeysThrough(at)
		require.False(t, sum.Differs(other.KeysThrough(at)), "seed %d", seed)
		if sum != nil && wrongSum != nil && sum.Compacted != 2 {
			compared++
			require.True(t, sum.Differs(wrongSum), "seed %d", seed)
		}
	}
	require.Positive(t, compared)
}

// The members have run since the old copy's last entry, so they know what they held then.
func TestAnOldCopyShowsWhatMembersThatStillRunLost(t *testing.T) {
	put := func(key string) func(*store) { return func(s *store) { s.Put([]byte(key), nil, lease.NoLease) } }
	grant := func(s *store) { s.write(func(tx backend.BatchTx) { tx.UnsafePut(schema.Lease, []byte("id"), nil) }) }
	for name, c := range map[string]struct {
		old, members func(*store)
		differ       bool
	}{
		"a key that was deleted since": {put("k"), put("k"), false},
		"a key that was lost":          {put("lost"), put("k"), true},
		"a lease that has run out":     {grant, grant, false},
		"a lease that was lost":        {grant, func(*store) {}, true},
	} {
		path, index := newPath(t), uint64(0)
		old, members := summed(t, path), summed(t, newPath(t))
		apply := func(entries map[*store]func(*store)) {
			index++
			for s, entry := range entries {
				s.backend.(*Backend).applying = func() uint64 { return index }
				entry(s)
				s.write(func(tx backend.BatchTx) { schema.UnsafeUpdateConsistentIndex(tx, index, 1) })
			}
		}
		apply(map[*store]func(*store){old: put("a"), members: put("a")})
		apply(map[*store]func(*store){old: c.old, members: c.members})
		old.close()
		apply(map[*store]func(*store){members: func(s *store) {
			s.DeleteRange([]byte("k"), nil)
			s.write(func(tx backend.BatchTx) { tx.UnsafeDelete(schema.Lease, []byte("id")) })
			put("b")(s)
			put("c")(s)
			<-s.compact(s.Rev())
		}})
		table, err := Read(path)
		require.NoError(t, err)
		require.Equal(t, c.differ, table.DiffersFrom(members.backend.(*Backend).Table) != nil, name)
		members.close()
	}
}

func TestOldCopiesThatDiffer(t *testing.T) {
	put := func(keys ...string) func(*store) {
		return func(s *store) {
			for _, key := range keys {
				s.Put([]byte(key), nil, lease.NoLease)
			}
		}
	}
	grant := func(version, role string) func(*store) {
		return func(s *store) {
			s.write(func(tx backend.BatchTx) {
				tx.UnsafePut(schema.Auth, schema.AuthRevisionKeyName, []byte(version))
				tx.UnsafePut(schema.AuthRoles, []byte("reader"), []byte(role))
			})
		}
	}
	for _, c := range []struct {
		old, newer func(*store)
		want       string
	}{
		{put("a", "b"), put("a"), "only it has a write of revision 3"},
		{put("a", "b"), put("a", "c", "d"), "their writes of revision 3 differ"},
		{func(s *store) { put("a", "a", "b")(s); <-s.compact(4) }, func(s *store) { put("c", "a", "b")(s); <-s.compact(4) }, "it lacks a write of revision 2"},
		{grant("1", "/public"), grant("1", "/secret"), "their users or roles differ"},
		{grant("1", "/public"), grant("2", "/secret"), ""},
	} {
		old, newer := summed(t, newPath(t)), summed(t, newPath(t))
		c.old(old)
		c.newer(newer)
		var why string
		if found := old.backend.(*Backend).DiffersFrom(newer.backend.(*Backend).Table); found != nil {
			why = found.Why
		}
		require.Equal(t, c.want, why)
		old.close()
		newer.close()
	}
}
