package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAPromotionOutweighsEveryOtherNoteOfAStandby(t *testing.T) {
	s := openAs(t, t.TempDir(), "fleet", "original")
	require.NoError(t, s.Claim(t.Context(), "it is new", fleet.Version02))
	for _, step := range [][2]fleet.StandbyFate{
		{fleet.StandbyFollows, fleet.StandbyFollows}, {fleet.StandbyRemoved, fleet.StandbyRemoved}, {fleet.StandbyFollows, fleet.StandbyRemoved},
		{fleet.StandbyPromoted, fleet.StandbyPromoted}, {fleet.StandbyRemoved, fleet.StandbyPromoted},
	} {
		require.NoError(t, s.NoteFate(t.Context(), "one", step[0], nil))
		fate, err := s.FateOf(t.Context(), "one")
		require.NoError(t, err)
		require.Equal(t, step[1], fate)
	}
	fate, err := s.FateOf(t.Context(), "on")
	require.NoError(t, err)
	require.Empty(t, fate)
}

func TestAStandbyWritesOnlyItsRequestInItsSourcesStore(t *testing.T) {
	owner, _ := forked(t)
	foreign, err := OpenForeign(t.Context(), owner.dir)
	require.NoError(t, err)
	require.ErrorIs(t, foreign.NoteLeaseBound(t.Context(), branched, 1), ErrNotOwner)
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(foreign.PutRequest(t.Context(), StandbyRequest{ID: "../one", Source: branched})))
	require.NoError(t, foreign.PutRequest(t.Context(), StandbyRequest{ID: "one", Source: branched, Home: "file:///home"}))
	notes, err := owner.Standbys(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, []StandbyRequest{{ID: "one", Source: branched}}, notes.Requests)
}

func TestAStandbyThatHasPassedAForkSeesIt(t *testing.T) {
	claimer, former := forked(t)
	leaveLate(t, former, 0, at(1, 10), at(1, 15))
	onward, err := former.OnwardFrom(t.Context(), branched, at(1, 15))
	require.NoError(t, err)
	branch, err := claimer.ArchiveBranch(t.Context(), branched)
	require.NoError(t, err)
	require.Positive(t, branch)
	require.Equal(t, branch, onward.Branch)
}
