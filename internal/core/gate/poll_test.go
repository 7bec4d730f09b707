package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// pollOf has a voter for each letter, of which the first leads at index 9. S has synced and M is mirrored.
// T has synced in a later term, and - is silent.
func pollOf(letters string) (*Poll, []fleet.MemberID) {
	var voters []fleet.MemberID
	for i := range letters {
		voters = append(voters, fleet.MemberID(i+1))
	}
	p := NewPoll(2, voters)
	for i, letter := range letters {
		a, speaks := map[rune]Answer{'S': {2, 0, true}, 'M': {2, 0, false}, 'T': {3, 0, true}}[letter]
		if i == 0 {
			a.Commit = 9
		}
		if speaks {
			p.Hear(voters[i], a, time.Millisecond)
		}
	}
	return p, voters
}

func TestWhichAnswersWinAPoll(t *testing.T) {
	for wins, cases := range map[bool][]string{
		true:  {"SSS", "SS-", "SST", "MSS", "SSM", "SSS--", "MMSSS"},
		false: {"-SS", "TSS", "S--", "STT", "SM-", "SMM", "MM", "M", "SS--", "SSMM-", "MMMSS"},
	} {
		for _, letters := range cases {
			p, voters := pollOf(letters)
			require.Equal(t, wins, p.Won(9, Terms{2, 2}, voters), letters)
		}
	}
}

func TestAPollCountsEachVoterOnceAndNobodyElse(t *testing.T) {
	p, _ := pollOf("S--")
	p.Hear(1, Answer{2, 9, true}, time.Millisecond)
	p.Hear(4, Answer{2, 0, true}, time.Millisecond)
	require.Zero(t, p.Commit())
}

func TestAPollIsWonOnlyByAMemberThatHasCaughtUpUnchanged(t *testing.T) {
	p, voters := pollOf("SSS")
	require.False(t, p.Won(8, Terms{2, 2}, voters))
	require.False(t, p.Won(9, Terms{2, 3}, voters))
	require.False(t, p.Won(9, Terms{3, 3}, voters))
	require.False(t, p.Won(9, Terms{2, 2}, voters[1:]))
}

func TestASilentVoterHoldsUpOneRound(t *testing.T) {
	next := func(p *Poll, since time.Duration) [2]bool {
		poll, wait := p.Next(since)
		return [2]bool{poll, wait}
	}
	require.Equal(t, [2]bool{true, true}, next(nil, 0))
	p, _ := pollOf("SM-")
	require.Equal(t, [2]bool{false, false}, next(p, 0))
	require.Equal(t, [2]bool{true, false}, next(p, time.Hour))
	p.Hear(3, Answer{2, 0, true}, time.Millisecond)
	require.Equal(t, [2]bool{true, true}, next(p, 0))
}

func TestNoCallWaitsForAVoterThatIsMuchFurtherThanAMajority(t *testing.T) {
	const far = 60 * time.Millisecond
	for near, waits := range map[time.Duration]bool{time.Millisecond: false, far / 2: true} {
		p, _ := pollOf("S--")
		p.Hear(2, Answer{2, 0, false}, near)
		require.Equal(t, !waits, p.Late(far/2))
		p.Hear(3, Answer{2, 0, true}, far)
		poll, wait := p.Next(far)
		require.True(t, poll)
		require.Equal(t, waits, wait)
	}
}
