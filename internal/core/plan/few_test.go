package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// loneVoter has one voter on its machine's own disk, two mirrors and an archive.
func loneVoter() *scene {
	s := laidOut(1, 0, 1, 2)
	s.settleMirrors()
	s.see(1, func(v *Seen) { v.Where.Local = true })
	s.Archive = &fleet.Archive{Last: entry(8)}
	return s
}

func (s *scene) keepersLastHeard(ago time.Duration) {
	for _, m := range s.Cluster.Mirrors {
		s.sealMirror(m, logTo(14), s.membership())
		said := s.Mirrors[m.ID]
		said.Sealed, said.Quiet = false, ago
		s.Mirrors[m.ID] = said
	}
}

func (s *scene) pause(n int) {
	s.see(n, func(v *Seen) { v.Member, v.Vouched, v.Latency = nil, true, message.AlarmAfter/2 })
}

func TestALoneVoterIsGivenUpAsSoonAsItsKeeperMissesIt(t *testing.T) {
	for name, fault := range map[string]func(*scene){"lost": func(s *scene) { s.kill(1) }, "paused": func(s *scene) { s.pause(1) }} {
		s := loneVoter()
		fault(s)
		require.Regexp(t, "^read mirror", s.next()[0], name)
		s.keepersLastHeard(message.AlarmAfter / 2)
		s.next()
		require.Equal(t, fleet.Open, s.Cluster.Phase, "%s: only this operator misses it", name)
		s.keepersLastHeard(message.AlarmAfter)
		s.next()
		require.Equal(t, fleet.Closing, s.Cluster.Phase, name)
		for _, step := range s.last.Steps {
			require.False(t, step.Testify != nil && step.Testify.Freeze, "a process that has stopped can't freeze")
		}
	}
}

func TestALargeLoneVoterHasAMomentToComeBack(t *testing.T) {
	s := loneVoter()
	s.see(1, func(v *Seen) { v.Bytes = 8 << 30 })
	s.pause(1)
	s.keepersLastHeard(time.Hour)
	s.after(proofGrace / 2)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	s.after(proofGrace / 2)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestTwoVotersThatCannotHearEachOtherWaitForNoElection(t *testing.T) {
	for size, want := range map[int]fleet.Phase{2: fleet.Closing, 3: fleet.Open} {
		s := healthy(size)
		s.loseQuorum()
		for n := 1; n <= size; n++ {
			require.Equal(t, fleet.Open, s.Cluster.Phase)
			s.see(n, func(v *Seen) { v.Alarm, v.Member.Alarm = true, true })
			s.next()
		}
		require.Equal(t, want, s.Cluster.Phase)
	}
}

func TestOneOfTwoVotersThatIsPausedIsGivenUpOnTheOthersAlarm(t *testing.T) {
	s := healthy(2)
	s.loseQuorum()
	s.pause(1)
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	s.see(2, func(v *Seen) { v.Alarm = true })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestNoOverrideIsOfferedForAClusterThatTheArchiveWillBringBack(t *testing.T) {
	s := loneVoter()
	s.kill(1)
	s.keepersLastHeard(message.AlarmAfter)
	s.Archive, s.Archived = nil, &fleet.Archived{Archive: *s.Archive}
	require.Nil(t, Assess(s.Observation, nil).Block)
	s.Archived = nil
	require.NotNil(t, Assess(s.Observation, nil).Block)
}

func TestARebuildFromTheArchiveOpensOnItsMirrors(t *testing.T) {
	s := laidOut(1, 0, 1, 2)
	s.Cluster.Phase, s.Cluster.Origin = fleet.Opening, fleet.Origin{Source: vol(1), Backup: &fleet.Backup{}, Archived: entry(8), Log: logTo(10)}
	s.obey()
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	s.obey()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}
