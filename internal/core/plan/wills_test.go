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
