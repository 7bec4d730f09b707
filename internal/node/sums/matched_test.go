package sums

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
)

// applier writes one key for each entry.
type applier struct {
	*Backend
	store *store
}

func newApplier(t *testing.T) applier {
	s := summed(t, newPath(t))
	t.Cleanup(s.close)
	a := applier{s.backend.(*Backend), s}
	a.applying = func() uint64 { return s.index }
	return a
}

func (a applier) apply(value string) Mark {
	a.store.index++
	a.store.Put([]byte("k"), []byte(value), lease.NoLease)
	mark, _ := a.MarkAt(fleet.Index(a.store.index))
	return mark
}

func (a applier) allMatched() bool {
	last, _ := a.LastChange()
	return a.Matched().Covers(last)
}

func TestOnlyAnEqualMarkMatchesAChange(t *testing.T) {
	own, other := newApplier(t), newApplier(t)
	var theirs Mark
	for range 2 * keptMarks {
		own.apply("v")
		own.Match(theirs, nil)
		require.False(t, own.allMatched(), "the mark of an earlier entry says nothing of this one")
		theirs = other.apply("v")
		require.True(t, own.Match(theirs, nil))
		require.True(t, own.allMatched())
	}

	write := own.store.Write(traceutil.TODO())
	write.Put([]byte("k"), []byte("stray"), lease.NoLease)
	own.Match(theirs, nil)
	matchedEarly := own.allMatched()
	write.End()
	require.False(t, matchedEarly, "a watch can have a write's event before that write ends")
	require.False(t, own.Match(theirs, nil))
	require.False(t, own.Match(other.apply("v"), nil))
	require.False(t, own.allMatched())
	require.Equal(t, theirs.Revision, own.Matched().Revision)
}

func TestAWriteThatChangesNothingNeedsOneMatch(t *testing.T) {
	own, other := newApplier(t), newApplier(t)
	skip := func() fleet.Index {
		own.store.index++
		own.Attempt(fleet.Index(own.store.index), false)
		_, entry := own.LastChange()
		require.EqualValues(t, own.store.index, entry)
		return entry
	}
	own.apply("v")
	before := other.apply("v")
	entry := skip()
	require.True(t, own.Match(before, nil))
	require.False(t, own.allMatched(), "the mark of an earlier entry says nothing of this one")

	other.store.index++
	alike, _ := other.MarkAt(entry)
	require.True(t, own.Match(alike, nil))
	require.True(t, own.allMatched())

	skip()
	require.False(t, own.Match(other.apply("new"), nil))
	require.False(t, own.allMatched())
}

func TestCopiesWithNoHistoryInCommonMatchByTheirKeys(t *testing.T) {
	own, other := newApplier(t), newApplier(t)
	other.digest.History.Since++
	for _, value := range []string{"v", "wrong"} {
		own.apply(value)
		theirs := other.apply("v")
		require.False(t, own.Match(theirs, nil))
		own.Match(theirs, other.KeysThrough(theirs.Revision))
		require.Equal(t, value == "v", own.allMatched())
	}
}
