package drill

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAShardMaySeeItsClustersMirrorsAtDifferentLooks(t *testing.T) {
	a, b, never := &cluster{}, &cluster{}, &cluster{}
	all, wait := []*cluster{a, b, never}, mirrorWait{}
	b.view.MirrorsDue, never.view.MirrorsDue = true, true
	require.Len(t, wait.stillDue(all, 2), 2)

	a.view.MirrorsDue, b.view.MirrorsDue = true, false
	due := wait.stillDue(all, 2)
	require.Len(t, due, 1)
	require.Same(t, never, due[0])
	require.Equal(t, []*cluster{a, never}, wait.stillDue(all, 1))
}
