package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestNoWillIsWantedUnlessThePolicyAndTheFleetsVersionAllow(t *testing.T) {
	for policy, wanted := range map[Policy]bool{
		{Wills: true, Version: fleet.Version02}: true, {Wills: true, Version: fleet.Version01}: false, {Version: fleet.Version02}: false,
	} {
		s := healthy(3)
		s.Policy = policy
		for id, m := range s.Machines {
			if m.Zone = "elsewhere"; id == s.member(1).Machine || id == s.member(2).Machine {
				m.Zone = "majority"
			}
			s.Machines[id] = m
		}
		for id, m := range s.Machines {
			if m.Zone == "elsewhere" {
				s.Cluster.Mirrors = []fleet.Mirror{{ID: "m", Of: s.Cluster.Identity(*s.member(1)), Keeper: id, State: fleet.InForce}}
			}
		}
		require.Equal(t, wanted, WillDue(s.Observation), "%+v", policy)
	}
}

func TestADraftsTimeRunsFromItsTurn(t *testing.T) {
	s := healthy(3)
	s.Policy.Wills, s.Policy.Version = true, fleet.Version02
	s.Cluster.Mirrors = []fleet.Mirror{{ID: "m", Of: s.Cluster.Identity(*s.member(1)), Keeper: machineID(4), State: fleet.InForce}}
	second := s.Machines[machineID(2)]
	second.Zone = s.Machines[machineID(1)].Zone
	s.Machines[second.ID], s.Nonce = second, "n"
	s.Volumes[vol(3)].Agent.Tenure = "t"
	var memory Memory
	tend := func(after time.Duration) *fleet.Will {
		s.Now = s.Now.Add(after)
		p := &planner{Observation: s.Observation, before: memory, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}, Verdict: None}}
		p.tendWill()
		s.Cluster, memory = p.next, p.out.Memory
		return p.next.Will
	}
	draft := tend(0)
	require.NotNil(t, draft)
	require.Equal(t, draft, tend(time.Minute), "its calls are still in the queue")
	s.StandbysAsked = []fleet.MirrorID{draft.Standbys[0].ID}
	require.Equal(t, draft, tend(0))
	require.Nil(t, tend(attachGrace))
}

func TestAnHeirsOpeningIsDatedFromWhenItServed(t *testing.T) {
	down := time.Unix(1000, 0)
	recorded := down.Add(time.Minute)
	decidedAt := func(at time.Time) time.Time {
		return openedAt(message.HeirReply{
			Certificate: &fleet.Certificate{DownSince: down, At: at},
			Ends:        map[fleet.Stage]time.Duration{fleet.StageSealed: time.Second, fleet.StageServing: 3 * time.Second},
		}, recorded)
	}
	require.Equal(t, down.Add(3*time.Second), decidedAt(down.Add(time.Second)))
	require.Equal(t, recorded, decidedAt(down.Add(-time.Hour)), "its clock is behind")
	require.Equal(t, recorded, decidedAt(down.Add(time.Hour)), "its clock is ahead")
}

// willed is a cluster with a majority in one zone, whose will is made. Machines 4 to 8 could keep its mirrors.
func willed(zones ...int) *scene {
	s := laidOut(len(zones), append(zones, 1, 2)...)
	for n := len(zones) + 3; n <= len(zones)+5; n++ {
		s.Machines[machineID(n)] = Machine{Machine: scheduling.Machine{ID: machineID(n), Zone: "z2", Rack: fleet.Rack(fmt.Sprint("r", n)), Agent: fmt.Sprint("agent", n)}}
	}
	for _, seen := range s.Volumes {
		seen.Agent.Tenure = "t"
	}
	s.Policy.Wills, s.Policy.Version = true, fleet.Version02
	s.makeWill()
	return s
}

func (s *scene) makeWill() {
	s.settleMirrors()
	for _, standby := range s.Cluster.Will.Standbys {
		s.keeperSays(fleet.MirrorTestimony{ID: standby.ID, Unused: true})
	}
	s.next()
}

func TestAWillStandsAllThroughAMirrorsMove(t *testing.T) {
	s := willed(0, 0, 1)
	made, old := s.Cluster.Will, s.Cluster.Mirrors[0]
	s.machine(int(old.Keeper[1]-'0'), func(m *Machine) { m.Pace = slowNow })
	for range 6 {
		s.obey()
		require.False(t, LacksWill(&s.Cluster, s.Machines), "%+v", s.Cluster.Mirrors)
		require.Equal(t, made.Standbys, s.Cluster.Will.Standbys)
	}
	require.Nil(t, s.Cluster.Mirror(old.ID))
	require.Equal(t, old.ID, made.Mirrors[0].ID, "copies of a record share their will")

	s.Cluster.Spec.Mirror = fleet.MirrorNone
	s.settleMirrors()
	require.Nil(t, s.Cluster.Will, "it would cover nothing")
}

func TestACertificateThatIsFoundInALogDatesItsOpening(t *testing.T) {
	down := time.Unix(1000, 0)
	contested := down.Add(time.Minute)
	decidedAt := func(at time.Time) time.Time {
		heirs := &fleet.Certificate{Generation: 2, DownSince: down, At: at}
		p := &planner{Observation: Observation{Mirrors: map[fleet.MirrorID]fleet.MirrorTestimony{"standby": {Certificate: heirs}}}}
		p.next.Contested, p.next.Openings = []fleet.Generation{2}, []fleet.OpenedAt{{Generation: 2, At: contested}}
		require.Same(t, heirs, p.claimCertificate())
		require.Empty(t, p.next.Contested)
		return p.next.Openings[0].At
	}
	require.Equal(t, down.Add(time.Second), decidedAt(down.Add(time.Second)))
	require.Equal(t, contested, decidedAt(down.Add(-time.Hour)), "its clock is behind")
	require.Equal(t, contested, decidedAt(down.Add(time.Hour)), "its clock is ahead")
}
