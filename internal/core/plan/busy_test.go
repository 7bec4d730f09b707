package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestALoneVoterIsGivenUpOnlyOnceItIsNoLongerBusy(t *testing.T) {
	s := loneVoter()
	s.pause(1)
	s.see(1, func(v *Seen) { v.Busy, v.Vouched = true, false })
	s.keepersLastHeard(time.Hour)
	s.next()
	s.after(15 * time.Second)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	s.see(1, func(v *Seen) { v.Busy = false })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestTheAlarmsOfTwoVotersCloseNothingWhileOneWasJustBusy(t *testing.T) {
	s := healthy(2)
	s.loseQuorum()
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { v.Alarm, v.Member.Alarm, v.Busy = true, true, n == 1 })
	}
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestAClusterThatKeepsBeingRecoveredWaitsEverLongerButOnlyForVotersThatRun(t *testing.T) {
	recovered := func(times int, ago time.Duration) *scene {
		s := loneVoter()
		for g := range fleet.Generation(times) {
			s.Cluster.Openings = append(s.Cluster.Openings, fleet.OpenedAt{Generation: g + 2, At: s.Now.Add(-ago)})
		}
		return s
	}
	closesAfter := func(s *scene, fault func(*scene, int)) (waited time.Duration) {
		fault(s, 1)
		s.keepersLastHeard(message.AlarmAfter)
		for s.next(); s.Cluster.Phase == fleet.Open && waited < time.Minute; waited += time.Second {
			s.after(time.Second)
		}
		return waited
	}
	for times, want := range []float64{0, 0, 2, 4, 8, 16, 20, 20} {
		require.Equal(t, want, closesAfter(recovered(times, time.Second), (*scene).pause).Seconds(), times)
	}
	require.Zero(t, closesAfter(recovered(7, repeatWindow), (*scene).pause))
	require.Zero(t, closesAfter(recovered(7, time.Second), func(s *scene, n int) { s.kill(n) }))
}
