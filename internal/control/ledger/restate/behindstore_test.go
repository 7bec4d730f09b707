package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestARebuildKeepsAClusterBlockedBehindItsStore(t *testing.T) {
	old := running(1, 3)
	old.BlockBehindStore(fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 900})
	c := restated(old, whole(1, 3))
	require.Equal(t, old.Hold, c.Hold)
	require.Equal(t, fleet.Closing, c.Phase)
	require.Greater(t, c.NextGeneration(), fleet.Generation(fleet.RebuildLeap))
}

func TestARebuildOpensNoClusterThatLacksTheStoresLastEntry(t *testing.T) {
	at := func(g fleet.Generation, index fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: index}
	}
	_, ahead := mirrored(holding(1, 2, 3))
	ahead.Disk.Log = ahead.Disk.Log.Append(fleet.Generation(2).FirstTerm())
	skipping := running(2, 3)
	skipping.Skipped = []fleet.Gap{{After: 2, Before: 1000}}
	for name, test := range map[string]struct {
		stored  Stored
		mirrors []fleet.MirrorTestimony
		behind  bool
	}{
		"the logs have it":                     {stored: Stored{End: at(2, 200)}},
		"theirs may be another copy's twin":    {stored: Stored{End: at(2, 200), EndDoubted: true}, behind: true},
		"they went on from before it":          {stored: Stored{End: at(1, 900), EndDoubted: true}, behind: true},
		"they end before it":                   {stored: Stored{End: at(2, 201)}, behind: true},
		"only a mirror has it":                 {stored: Stored{End: at(2, 201)}, mirrors: []fleet.MirrorTestimony{ahead}},
		"they begin after it":                  {stored: Stored{End: at(2, 150)}},
		"and it may be another copy's":         {stored: Stored{End: at(2, 150), EndDoubted: true}, behind: true},
		"it is of an earlier generation":       {stored: Stored{End: at(1, 900)}},
		"it is of one that a rebuild left out": {stored: Stored{End: at(3, 300), Archived: 3}, behind: true},
	} {
		t.Run(name, func(t *testing.T) {
			test.stored.UID = uid
			c := with(skipping, Findings{Volumes: whole(2, 3), Mirrors: test.mirrors, Stored: []Stored{test.stored}})
			require.Equal(t, test.behind, c.BehindStore())
			require.False(t, c.MayLackDecisions(), "it must be possible to restore it in place")
		})
	}
}

func TestARebuildFromNothingFindsTheBlockInTheStore(t *testing.T) {
	end := fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 900}
	found := Findings{Volumes: whole(1, 3), Stored: []Stored{{UID: uid, Behind: map[fleet.Generation]fleet.Position{1: end}}}}
	c := with(fleet.Cluster{}, found)
	require.True(t, c.BehindStore())
	require.Equal(t, end, c.Hold.Reach)
	found.Volumes = whole(2, 3)
	require.Nil(t, with(fleet.Cluster{}, found).Hold, "a person has chosen since")
}
