package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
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
