package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// closed builds a case from one letter a member: v for a voter, e for one that is evicted, l for a
// learner. A capital is sealed.
func closed(members string, changes ...func(*Case)) Case {
	c := Case{Cluster: fleet.Cluster{State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Closing}}, Clocks: fleet.ClocksRun, Wardens: true}
	for i, letter := range members {
		m := fleet.Member{Volume: fleet.NewVolumeID("c", uint32(i)), Role: fleet.Voter}
		switch letter {
		case 'l', 'L':
			m.Role = fleet.Learner
		case 'e', 'E':
			m.Evict = &fleet.Eviction{}
		}
		if c.Cluster.Members = append(c.Cluster.Members, m); letter < 'a' {
			c.Sealed = append(c.Sealed, m.Volume)
		}
	}
	for _, change := range changes {
		change(&c)
	}
	return c
}

func mayStop(c *Case)   { c.Clocks = fleet.ClocksMayStop }
func confirmed(c *Case) { c.Confirmed = true }
func unwarded(c *Case)  { c.Wardens = false }
func rebuilt(c *Case)   { c.Rebuilt = true }
func changing(c *Case)  { c.Cluster.Proposal = &fleet.Proposal{} }
func abandoned(c *Case) {
	c.Cluster.Generation, c.Cluster.Origin.Memberships = 2, []fleet.Membership{{}}
}

func TestRule11(t *testing.T) {
	for name, test := range map[string]struct {
		Case
		want Kind
	}{
		"nothing is known":                      {Case{Cluster: fleet.Cluster{State: fleet.State{Generation: 1, Opened: 1}}}, NeedsWord},
		"a majority is sealed":                  {closed("VVv"), Holds},
		"the last voter is never removed":       {closed("EL", changing, mayStop), Holds},
		"a majority needs no clock":             {closed("VVVvv", mayStop), Holds},
		"half is no majority":                   {closed("VVvv"), AfterLease},
		"a learner is no part of a majority":    {closed("VvvL"), AfterLease},
		"a learner may have been promoted":      {closed("VVvl", changing), AfterLease},
		"a learner that was not proposed":       {closed("VVvl"), Holds},
		"a leaver may have been removed":        {closed("VEv", changing), AfterLease},
		"one voter is sealed":                   {closed("Vvv"), AfterLease},
		"the wardens may be minting":            {closed("Vvv", unwarded), NeedsWord},
		"a majority needs no warden":            {closed("VVv", unwarded), Holds},
		"nor does the word":                     {closed("vvv", unwarded, mayStop, confirmed), AfterLease},
		"a leaver is no anchor":                 {closed("Evv"), NeedsWord},
		"a learner is no anchor":                {closed("vvvL"), NeedsWord},
		"a lease is no fence if clocks stop":    {closed("Vvv", mayStop), NeedsWord},
		"clocks that are not said to run":       {closed("Vvv", func(c *Case) { c.Clocks = "" }), NeedsWord},
		"the word ends the wait":                {closed("vvv", confirmed), Holds},
		"but not if clocks stop":                {closed("Vvv", mayStop, confirmed), AfterLease},
		"an earlier certificate's fence stands": {closed("vvv", mayStop, abandoned), Holds},
		"a generation that none certified":      {closed("vvv", func(c *Case) { c.Cluster.Generation = 1001 }), NeedsWord},
		"a rebuilt record proves no majority":   {closed("VVV", rebuilt), NeedsWord},
		"nor an earlier fence":                  {closed("VVV", rebuilt, abandoned), NeedsWord},
		"a rebuilt record with the word":        {closed("vvv", rebuilt, confirmed), Holds},
	} {
		got := Judge(test.Case)
		require.Equal(t, test.want, got.Kind, name)
		require.NotEmpty(t, got.Why, name)
	}
}
