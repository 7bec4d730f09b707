package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTroubleEndsARest(t *testing.T) {
	require.Equal(t, Beat, Calm{Quiet: 2 * Beat, Stirred: Grace}.TickEvery(), "one heartbeat is late")
	for _, trouble := range []Calm{{}, {Stirred: Grace, Leaderless: true}, {Stirred: Grace, Joiners: true}, {Stirred: Grace, Quiet: Worry(false)}} {
		require.Equal(t, heartbeat, trouble.TickEvery(), "%+v", trouble)
	}
}

func TestARestDelaysNoTimeOut(t *testing.T) {
	woke := Calm{Quiet: Worry(false)}
	require.EqualValues(t, woke.Quiet/heartbeat, int(woke.Quiet/Beat)+woke.MissedTicks())
	require.Equal(t, woke.MissedTicks(), Calm{Quiet: time.Hour}.MissedTicks(), "a process that was paused blames no leader")
}

func TestAPeerThatMayBeRestingIsAskedBeforeItIsMissed(t *testing.T) {
	require.False(t, Missed(0, 0, Beat))
	require.True(t, Missed(AnswerWait, AnswerWait, overdue))
	require.True(t, Missed(0, 0, Beat+AnswerWait), "it has missed a beat")
	require.False(t, Missed(AnswerWait, AnswerWait, heartbeat))
}
