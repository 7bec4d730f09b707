package journal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestABranchCountsUpToTheForksThatFollowIt(t *testing.T) {
	at := func(index fleet.Index) fleet.Position { return fleet.Position{Term: 1, Index: index} }
	forks := Forks{{1, at(12)}, {1, at(10)}, {2, at(20)}}
	for branch, last := range map[Branch]fleet.Index{0: 12, 1: 20} {
		require.True(t, forks.Include(branch, at(last)))
		require.False(t, forks.Include(branch, at(last+1)))
	}
	require.True(t, forks.Include(2, at(99)))
	require.True(t, forks.Include(3, at(99)), "its owner has yet to note its fork")
	require.False(t, forks.Include(0, fleet.Position{Term: 2, Index: 5}))
}
