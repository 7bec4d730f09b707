package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestWithNoBaseASalvageReadsTheMirrorsFromBeforeARebuildOfTheLedger(t *testing.T) {
	of := func(g fleet.Generation) fleet.Identity { return fleet.Identity{Member: fleet.NewMemberID(g, 1)} }
	c := fleet.Cluster{State: fleet.State{Generation: 1001, Opened: 1001, Mirrors: []fleet.Mirror{
		{ID: "old", Of: of(1), State: fleet.Attaching},
		{ID: "last", Of: of(1001), State: fleet.InForce},
		{ID: "unconfirmed", Of: of(1001), State: fleet.Attaching},
		{ID: "going", Of: of(1001), State: fleet.Discarded},
	}}}
	require.Empty(t, salvageable(c))
	c.Blocked = &fleet.Block{}
	require.Equal(t, c.Mirrors[:3], salvageable(c))
}
