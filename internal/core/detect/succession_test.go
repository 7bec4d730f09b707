package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestWordThatAPeerIsDownNeedsTheVotersOwnEars(t *testing.T) {
	const ms = time.Millisecond
	require.True(t, Missed(0, AnswerWait, 150*ms))
	require.False(t, Missed(0, 0, 150*ms), "it may be resting, and has only just been asked")
	require.False(t, Missed(0, AnswerWait, 90*ms), "its next heartbeat is not due yet")
	require.False(t, Missed(130*ms, 130*ms, 120*ms), "it has answered, and its next heartbeat is a little late")
	require.True(t, Missed(310*ms, 310*ms, 300*ms), "that message was only on its way")
	require.False(t, Missed(600*ms, 600*ms, 300*ms), "it was heard well after the word")
	require.False(t, Missed(DownLife, DownLife, time.Hour))
}

// firstCampaign returns when the voter next campaigns. It hears the rival once.
func firstCampaign(s *Succession, race Race) time.Duration {
	for ; !s.Next(race).Campaign && race.Since < Timeout; race.Since += SuccessionEvery {
		race.Rival, race.Split = Candidate{}, false
	}
	return race.Since
}

func TestVotersCampaignInTurnAndMakeWayForAFitterOne(t *testing.T) {
	at := func(id fleet.MemberID, last fleet.Index) Candidate {
		return Candidate{id, fleet.Position{Term: 1, Index: last}}
	}
	self := at(2, 10)
	require.Equal(t, Advice{Forget: true}, NewSuccession(1, 0).Next(Race{Follows: true}))
	require.Zero(t, firstCampaign(NewSuccession(0, 0), Race{Self: self}))
	require.Equal(t, rankApart, firstCampaign(NewSuccession(1, 0), Race{Self: self, Rival: at(1, 9)}))
	require.Equal(t, yieldFor, firstCampaign(NewSuccession(0, 0), Race{Self: self, Rival: at(3, 10)}), "the other asked first")
	require.Equal(t, firstRound, firstCampaign(NewSuccession(0, 0), Race{Self: self, Term: 1}), "an election is under way")
	require.Equal(t, Slow+firstRound, firstCampaign(NewSuccession(0, 0), Race{Self: self, Term: 1, Since: Slow}), "a wait for a mirror is no lost round")
	require.Equal(t, Timeout, firstCampaign(NewSuccession(0, 0), Race{Self: self, Stalled: true}))

	for rival, next := range map[Candidate]time.Duration{at(1, 10): yieldFor, at(3, 10): rankApart / 2, at(3, 11): yieldFor} {
		s := NewSuccession(0, 0)
		s.Next(Race{Self: self})
		require.Equal(t, next, firstCampaign(s, Race{Self: self, Rival: rival}), "both have asked, and the other is %v", rival)
	}
}

func TestAfterASplitVoteOnlyTheFitterCampaignsAtOnce(t *testing.T) {
	for rival, next := range map[fleet.MemberID]time.Duration{1: firstRound, 3: 0} {
		s, self := NewSuccession(0, 0), Candidate{ID: 2}
		s.Next(Race{Self: self})
		require.Equal(t, next, firstCampaign(s, Race{Self: self, Term: 1, Rival: Candidate{ID: rival}, Split: true}))
	}
}
