package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAdvice(t *testing.T) {
	quiet := func(id fleet.MemberID, d time.Duration) Word { return Word{ID: id, Quiet: d} }
	fresher := Word{ID: 3, Quiet: Timeout, Last: fleet.Position{Term: 1, Index: 9}}
	for name, c := range map[string]struct {
		self   Word
		leader fleet.MemberID
		others []Word
		want   Advice
	}{
		"a blip":                       {quiet(2, Timeout/2), 1, []Word{quiet(3, Timeout/2)}, Advice{}},
		"the leader is dead":           {quiet(2, Timeout), 1, []Word{quiet(3, Timeout)}, Advice{Forget: true, Campaign: true}},
		"the other survivor waits":     {quiet(3, Timeout/2), 1, []Word{quiet(2, Timeout/2)}, Advice{Yield: true}},
		"but not for ever":             {quiet(3, 2*Timeout), 0, []Word{quiet(2, 2*Timeout)}, Advice{}},
		"a fresher log goes first":     {quiet(2, Timeout), 1, []Word{fresher}, Advice{Forget: true, Yield: true}},
		"a mirrored member goes last":  {Word{ID: 2, Quiet: Timeout, Mirrored: true}, 0, []Word{quiet(3, Timeout)}, Advice{Yield: true}},
		"no majority":                  {quiet(2, Timeout), 1, nil, Advice{Forget: true}},
		"the other hears its leader":   {quiet(2, Timeout), 0, []Word{quiet(3, 0)}, Advice{}},
		"the other is stalled":         {quiet(2, Timeout), 0, []Word{{ID: 3, Quiet: Timeout, Stalled: true}}, Advice{}},
		"the leader is only slow":      {quiet(2, Timeout), 1, []Word{{ID: 1, Leads: true}, quiet(3, Timeout)}, Advice{}},
		"the leader has lost a mirror": {quiet(2, Timeout), 1, []Word{{ID: 1, Leads: true, Stalled: true}, quiet(3, Timeout)}, Advice{Forget: true, Campaign: true}},
		"the leader has stepped down":  {quiet(2, Slow), 1, []Word{quiet(1, Timeout)}, Advice{Forget: true, Yield: true}},
	} {
		require.Equal(t, c.want, Advise(Situation{Self: c.self, Voters: 3, Leader: c.leader, Others: c.others}), name)
	}
}

func TestSilence(t *testing.T) {
	require.Zero(t, Silence(nil))
	require.EqualValues(t, 7, Silence([]time.Duration{7}))
	require.EqualValues(t, 2, Silence([]time.Duration{9, 2}))
	require.EqualValues(t, 5, Silence([]time.Duration{9, 2, 5, 8}))
}

func TestAQuietLeaderCostsFewQuestionsAndIsGivenUpOnTime(t *testing.T) {
	var looks []time.Duration
	for quiet := Worry(false); quiet <= Timeout; quiet += Rest(quiet, quiet, false) {
		looks = append(looks, quiet)
	}
	require.Equal(t, []time.Duration{550 * time.Millisecond, 800 * time.Millisecond, Timeout}, looks)
	require.Equal(t, SweepEvery, Rest(Slow, 0, true), "one that has no leader need not wait for the time-out")
	require.Equal(t, AskEvery, Rest(time.Minute, time.Minute, true))
}
