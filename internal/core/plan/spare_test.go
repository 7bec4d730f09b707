package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// regrown is a cluster that has been recovered, with members in those roles. The joiners' machines are dead.
func regrown(roles ...fleet.Role) *scene {
	s := healthy(len(roles))
	s.Cluster.Generation, s.Cluster.Opened = 2, 2
	s.addMachines(4)
	for i, role := range roles {
		m := s.member(i + 1)
		m.Role, m.ID = role, fleet.NewMemberID(2, uint32(i+1))
		s.see(i+1, func(v *Seen) {
			v.Agent.Identity, v.Member.Leader, v.Member.Proved = s.Cluster.Identity(*m), s.member(1).ID, role == fleet.Voter
		})
	}
	for i, role := range roles {
		s.see(i+1, func(v *Seen) { v.Member.Membership = s.membership() })
		if role == fleet.Joining {
			s.kill(i + 1)
		}
	}
	return s
}

func (s *scene) addMachines(n int) {
	for range n {
		id := machineID(len(s.Machines) + 1)
		s.Machines[id] = Machine{Machine: scheduling.Machine{ID: id, Zone: "z2", Rack: fleet.Rack(id), Agent: "agent", Capacity: 39}}
	}
}

// detaches returns those of the first pass that has waited for the dead.
func (s *scene) detaches() (classes []admission.Class, headStart time.Duration) {
	s.after(silentGrace)
	for _, step := range s.last.Steps {
		if step.Schedule == scheduling.Detach {
			classes, headStart = append(classes, step.Class), step.HeadStart
		}
	}
	return classes, headStart
}

const voter, learner, joiner = fleet.Voter, fleet.Learner, fleet.Joining

func TestOnlyTheMembersThatGiveAClusterAVoterToSpareGoBeforeOtherRepairs(t *testing.T) {
	bare := healthy(5)
	bare.kill(4, 5)
	for name, c := range map[string]struct {
		*scene
		want []admission.Class
	}{
		"one voter":            {regrown(voter, joiner, joiner, joiner, joiner), []admission.Class{admission.OneCopy, admission.Fragile, admission.Repair, admission.Repair}},
		"it has a learner":     {regrown(voter, joiner, joiner, joiner, learner), []admission.Class{admission.Fragile, admission.Repair, admission.Repair}},
		"two voters":           {regrown(voter, voter, joiner, joiner, joiner), []admission.Class{admission.Fragile, admission.Repair, admission.Repair}},
		"three of five voters": {bare, []admission.Class{admission.NoSpare, admission.Repair}},
	} {
		classes, _ := c.detaches()
		require.Equal(t, c.want, classes, name)
	}
}

func TestAVolumeThatIsOutOfReachDoesNotHoldTheThirdVotersTurn(t *testing.T) {
	s := regrown(voter, voter, joiner, joiner, joiner)
	s.see(3, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	classes, _ := s.detaches()
	require.Equal(t, []admission.Class{admission.Fragile, admission.Repair}, classes)
}

func TestARecoveredClusterOnASlowMachineGetsItsThirdVoterBeforeTheOthers(t *testing.T) {
	quick, slowed := regrown(voter, voter, joiner), regrown(voter, voter, joiner)
	slowed.pace(slowNow, 2)
	request := func(s *scene, since time.Time) admission.Request {
		classes, headStart := s.detaches()
		return admission.Request{Class: classes[0], HeadStart: headStart, Since: since, Queued: since}
	}
	fault := quick.Now
	require.Negative(t, request(slowed, fault.Add(time.Second)).Compare(request(quick, fault), fault))
}

func TestALearnerOnASlowMachineLetsAQuickerJoinerBeTheSecondVoter(t *testing.T) {
	proposed := func(s *scene) string {
		s.settleMirrors()
		if p := s.Cluster.Proposal; p != nil {
			return fmt.Sprint(p.Kind, " ", s.Cluster.Members[p.Member&0xff-1].Volume.Short())
		}
		return ""
	}
	promote := func(n int) string { return fmt.Sprint(fleet.Promote, " ", vol(n).Short()) }
	slowed := func(roles ...fleet.Role) *scene {
		s := regrown(roles...)
		s.pace(slowNow, 2)
		return s
	}
	require.Equal(t, promote(2), proposed(regrown(voter, learner, joiner)))
	require.Equal(t, promote(3), proposed(slowed(voter, learner, learner)))
	require.Equal(t, promote(2), proposed(slowed(voter, learner, voter)), "it is the third")

	both := slowed(voter, learner, joiner)
	both.pace(slowNow, 1)
	require.Equal(t, promote(2), proposed(both), "writes wait for a slow machine anyway")

	s := slowed(voter, learner, joiner)
	require.Empty(t, proposed(s))
	require.Contains(t, s.last.Conclusion, "c.2")
	s.Now = s.Now.Add(regrowsIn)
	require.Equal(t, promote(2), proposed(s), "no joiner has come in time")

	s = slowed(voter, learner, learner)
	s.member(3).Role = joiner
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Membership = s.membership() })
	}
	require.Equal(t, fmt.Sprint(fleet.AddLearner, " c.3"), proposed(s))
}

func TestWhatEveryWriteWillWaitForAvoidsUnsteadyMachines(t *testing.T) {
	unsteady := func(id fleet.MachineID) bool { return hash(string(id))%4 != 0 }
	widen := func(s *scene) {
		s.addMachines(30)
		for id, m := range s.Machines {
			m.Unsteady = unsteady(id)
			s.Machines[id] = m
		}
	}
	s := mostlyInOneZone()
	widen(s)
	require.False(t, MirrorsDue(s.Observation), "no mirror moves for that")
	for n := range 20 {
		s.Nonce = fmt.Sprint("n", n)
		p := &planner{Observation: s.Observation, next: s.Cluster}
		keeper, _ := p.pickKeeper(*s.member(1), nil, nil, true)
		standby, _ := p.pickStandby(fleet.Zone("z0").Place(), nil)
		require.False(t, unsteady(keeper.Machine) || unsteady(standby.Machine), "%s, %s", keeper.Machine, standby.Machine)
	}
	for second, avoids := range map[fleet.Role]bool{joiner: true, voter: false} {
		s, met := regrown(voter, voter, second, joiner, joiner), false
		s.machine(6, func(m *Machine) { m.Drained = true })
		s.machine(7, func(m *Machine) { m.Drained = true })
		widen(s)
		for range 20 {
			p := &planner{Observation: s.Observation, next: s.Cluster.Clone(), bound: map[fleet.VolumeID]fleet.MachineID{}}
			met = met || unsteady(p.choose(*p.recruit("")))
			s.Cluster.Serial++
		}
		require.Equal(t, avoids, !met, "a cluster with a voter to spare goes by the machines' loads alone")
	}
}

func TestTheSteadierSurvivorIsTheHeir(t *testing.T) {
	for unsteady, heir := range map[int]int{4: 5, 5: 4} {
		s := willed(0, 0, 0, 1, 2)
		s.machine(unsteady, func(m *Machine) { m.Unsteady = true })
		require.False(t, WillDue(s.Observation), "no will is made again for that")
		s.Cluster.Will = nil
		s.makeWill()
		require.Equal(t, vol(heir), s.Cluster.Will.Heir.Volume)
	}
}
