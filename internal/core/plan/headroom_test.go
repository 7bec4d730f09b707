package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/headroom"
	"requorum/internal/core/message"
)

// regrowing is a cluster of three that has so many voters, and joiners that are ready to start on machines whose clients are at a level.
func regrowing(voters int, level headroom.Level) *scene {
	s := healthy(voters)
	s.Cluster.Spec.Members, s.Line = 3, headroom.Line{}
	for n := voters + 1; n <= 3; n++ {
		s.add(fleet.Joining).Starts = 0
		s.see(n, func(v *Seen) { v.Member, v.Agent.Running, v.Agent.Starts = nil, false, 0 })
		s.Line.Note(machineID(n), "neighbour", level)
	}
	return s
}

func (s *scene) giveTurn(n int) {
	s.Line.Admit([]headroom.Newcomer{{Volume: vol(n), Machines: []fleet.MachineID{machineID(n)}}})
}

func TestASecondVoterNeverWaitsForHeadroom(t *testing.T) {
	steps := regrowing(1, headroom.Failing).next()
	require.Contains(t, steps, "run c.2 on m2")
	require.NotContains(t, steps, "run c.3 on m3")
	require.Subset(t, regrowing(1, headroom.Easy).next(), []string{"run c.2 on m2", "run c.3 on m3"})
}

func TestAThirdVoterWaitsForItsTurnAndForItsNeighboursCalls(t *testing.T) {
	started := []string{"run c.3 on m3"}
	for level, wait := range map[headroom.Level]time.Duration{headroom.Busy: 2 * time.Second, headroom.Failing: 15 * time.Second} {
		s := regrowing(2, level)
		require.Empty(t, s.after(10*time.Minute))
		require.Contains(t, s.last.Conclusion, "waits for headroom")
		s.giveTurn(3)
		require.Empty(t, s.after(wait-time.Millisecond))
		require.Equal(t, started, s.after(time.Millisecond))
	}
	require.Equal(t, started, regrowing(2, headroom.Late).after(headroom.LongestInLine), "its turn never comes")
}

// On a machine that is full, looks go unanswered and the line changes from one second to the next.
func TestAWaitForHeadroomOutlastsAMissedLookAndALostTurn(t *testing.T) {
	s := regrowing(2, headroom.Failing)
	s.giveTurn(3)
	require.Empty(t, s.after(5*time.Second))

	var answer *message.MemberState
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { answer, v.Member = v.Member, nil })
		s.next()
		s.see(n, func(v *Seen) { v.Member = answer })
	}
	require.Empty(t, s.after(5*time.Second))

	place := s.Line[machineID(3)]
	s.Line[machineID(3)] = headroom.Place{Worst: place.Worst, Failing: place.Failing, Turn: "another"}
	require.Empty(t, s.next())
	s.Line[machineID(3)] = place
	require.Equal(t, []string{"run c.3 on m3"}, s.after(5*time.Second))
}

// move puts a member's volume on another machine, where it has yet to start.
func (s *scene) move(n, to int) {
	s.Machines[machineID(to)] = s.Machines[machineID(n)]
	s.machine(to, func(m *Machine) { m.ID = machineID(to) })
	s.see(n, func(v *Seen) { v.Member, v.Agent.Running, v.Where.Machine = nil, false, machineID(to) })
}

func TestALoneVotersLearnerNeverWaitsForHeadroom(t *testing.T) {
	s := healthy(1)
	s.Cluster.Spec.Members, s.Line = 3, headroom.Line{}
	s.add(fleet.Learner)
	s.move(2, 9)
	s.Line.Note(machineID(1), "neighbour", headroom.Failing)
	require.Contains(t, s.next(), "run c.2 on m9")
}

func TestAJoinerKeepsNoTurnFromAMemberThatItWaitsFor(t *testing.T) {
	for _, role := range []fleet.Role{fleet.Learner, fleet.Voter} {
		s := healthy(2)
		s.add(role)
		s.add(fleet.Joining).Former = 1
		s.move(3, 9)
		sight := func(_ fleet.MachineID, v fleet.VolumeID) detect.Sighting {
			hint := message.VolumeHint{Volume: v, Running: v != vol(3), Serving: v == vol(1) || v == vol(2)}
			if m := s.Cluster.Member(v); m != nil {
				hint.Member = m.ID
			}
			if hint.Serving {
				hint.Floor.Commit.Index = 10 * catchUpSlack
			}
			return detect.Sighting{Known: true, VolumeHint: hint}
		}
		line := headroom.Line{}
		line.Note(machineID(1), "neighbour", headroom.Busy)
		line.Admit(Newcomers(&s.Cluster, func(v fleet.VolumeID) fleet.MachineID { return s.Volumes[v].Where.Machine }, sight))
		require.Equal(t, vol(3), line[machineID(1)].Turn, role)
	}
}

func TestAJoinerThatCannotBeAddedHoldsUpNoOtherCluster(t *testing.T) {
	s := healthy(2)
	s.add(fleet.Joining)
	sight := func(_ fleet.MachineID, v fleet.VolumeID) detect.Sighting {
		hint := message.VolumeHint{Volume: v, Running: true, Serving: v != vol(3)}
		if m := s.Cluster.Member(v); m != nil {
			hint.Member = m.ID
		}
		return detect.Sighting{Known: true, VolumeHint: hint}
	}
	line, other := headroom.Line{}, headroom.Newcomer{Volume: "other", Machines: []fleet.MachineID{machineID(1)}, Voters: 2}
	line.Note(machineID(1), "neighbour", headroom.Busy)
	line.Admit(append(Newcomers(&s.Cluster, func(v fleet.VolumeID) fleet.MachineID { return s.Volumes[v].Where.Machine }, sight), other))
	require.Equal(t, other.Volume, line[machineID(1)].Turn)
}
