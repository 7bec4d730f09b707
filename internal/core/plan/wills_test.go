package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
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
