package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMirrorWithAVoteThatTheVolumeLacksIsAhead(t *testing.T) {
	outrun := func(ours, theirs Hard) bool { return State{Hard: ours}.Outrun(Hello{Hard: theirs}) }
	require.True(t, outrun(Hard{Term: 5}, Hard{Term: 5, Vote: 2}))
	require.False(t, outrun(Hard{Term: 5, Vote: 2}, Hard{Term: 5, Vote: 2}))
	require.False(t, outrun(Hard{Term: 5, Vote: 2}, Hard{Term: 5}))
	require.False(t, outrun(Hard{Term: 6}, Hard{Term: 5, Vote: 2}))
}
