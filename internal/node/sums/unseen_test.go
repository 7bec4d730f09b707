package sums

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/rows"
)

// The old copy is right. Once the members have compacted past its end, the key that they lost looks like one that was deleted.
func TestAnOldCopyShowsWhatTheMembersLostOrIsKept(t *testing.T) {
	put := func(s *store, keys ...string) {
		for _, key := range keys {
			s.Put([]byte(key), nil, lease.NoLease)
		}
	}
	old, members := summed(t, newPath(t)), summed(t, newPath(t))
	defer old.close()
	defer members.close()
	put(old, "lost", "b")
	put(members, "other", "b")
	members.DeleteRange([]byte("other"), nil)
	put(members, "c")
	theirs, ours := old.backend.(*Backend), members.backend.(*Backend)
	inconclusive := func() bool {
		heading, _ := ours.RowsFor(theirs.Heading())
		return rows.Inconclusive(theirs.Heading(), heading)
	}
	require.NotNil(t, theirs.DiffersFrom(ours.Table))
	require.False(t, inconclusive())

	<-members.compact(5)
	require.True(t, inconclusive())
}
