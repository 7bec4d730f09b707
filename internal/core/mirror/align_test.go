package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMirrorWithAVoteThatTheVolumeLacksIsAhead(t *testing.T) {
	outrun := func(ours, theirs Hard) bool { return State{Hard: ours}.Outrun(Hello{Hard: theirs}) }
	require.True(t, outrun(Hard{Term: 5}, Hard{Term: 5, Vote: 2}))
	require.False(t, outrun(Hard{Term: 5, Vote: 2}, Hard{Term: 5, Vote: 2}))
	require.False(t, outrun(Hard{Term: 5, Vote: 2}, Hard{Term: 5}))
	require.False(t, outrun(Hard{Term: 6}, Hard{Term: 5, Vote: 2}))
}

func TestAVolumeIsToppedUpOnlyFromALaterStateOfItsOwn(t *testing.T) {
	logOf := func(terms ...fleet.Term) (l fleet.Log) {
		for _, term := range terms {
			l = l.Append(term)
		}
		return l
	}
	at := func(term fleet.Term, i fleet.Index) fleet.Position { return fleet.Position{Term: term, Index: i} }
	volume := State{Hard: Hard{Term: 3, Vote: 7, Commit: 1}, Log: logOf(1, 1, 1), Config: &Config{At: at(1, 2)}}
	for name, c := range map[string]struct {
		mirror      Hello
		hard        Hard
		after, last fleet.Position
	}{
		"more entries":           {Hello{Hard: Hard{3, 7, 4}, Log: logOf(1, 1, 1, 3)}, Hard{3, 7, 4}, at(1, 3), at(3, 4)},
		"a tail was replaced":    {Hello{Hard: Hard{4, 0, 0}, Log: logOf(1, 1, 4)}, Hard{4, 0, 1}, at(1, 2), at(4, 3)},
		"only a vote":            {Hello{Hard: Hard{4, 8, 1}, Log: logOf(1, 1)}, Hard{4, 8, 1}, at(1, 3), at(1, 3)},
		"it took a snapshot":     {mirror: Hello{Hard: Hard{3, 7, 9}, Log: fleet.LogAt(at(3, 9))}},
		"an earlier term":        {mirror: Hello{Hard: Hard{2, 7, 1}, Log: logOf(1, 1, 2)}},
		"another vote":           {mirror: Hello{Hard: Hard{3, 8, 1}, Log: logOf(1, 1, 1, 3)}},
		"against what's applied": {mirror: Hello{Hard: Hard{3, 7, 1}, Log: logOf(1, 2)}},
	} {
		save, last, possible := volume.TopUp(c.mirror)
		require.True(t, volume.Outrun(c.mirror), name)
		require.Equal(t, c.last != fleet.Position{}, possible, name)
		if possible {
			require.Equal(t, []any{c.hard, c.after, c.last}, []any{save.Hard, save.After, last}, name)
		}
	}
}
