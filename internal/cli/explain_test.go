package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

func TestExplainNamesAnOverrideOnlyForTheVolumesThatOneGaveUp(t *testing.T) {
	c := fleet.Cluster{Spec: fleet.Spec{Name: "a"}, State: fleet.State{Losses: fleet.Losses{{Volumes: []fleet.VolumeID{"a.1"}}}, Retired: []fleet.Retired{
		{Volume: "a.1", Keep: true}, {Volume: "a.2", Keep: true}, {Volume: "a.3", Keep: true, Why: "it holds the data of b.1"}, {Volume: "a.4"},
	}}}
	ofFirstRelease := fleet.Certificate{Override: &fleet.Override{}, Case: fleet.Case{Witnesses: []fleet.Witness{{Volume: "a.2"}}}}
	var out strings.Builder
	e := access.Explanation{Certificates: []fleet.Certificate{ofFirstRelease}}
	e.Record = c
	new(globals).showSalvage(&out, e)
	require.Contains(t, out.String(), "a.3 is kept: it holds the data of b.1.\n")
	require.Regexp(t, `an override gave up may be on a\.1\D+a\.2\. `, out.String())
	require.NotContains(t, out.String(), "a.4")

	out.Reset()
	e.Destroyed = []fleet.VolumeID{"a.1", "a.2"}
	new(globals).showSalvage(&out, e)
	require.NotContains(t, out.String(), "salvage")
}

func TestExplainSaysWhatAWillCovers(t *testing.T) {
	c := fleet.Cluster{UID: "u", Spec: fleet.Spec{Name: "a", Members: 3}, State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open}}
	will := &fleet.Will{Stage: fleet.WillMade, Standbys: []fleet.WillMirror{{Site: fleet.Site{Zone: "z1", Machine: "x"}}, {Site: fleet.Site{Zone: "z2", Machine: "y"}}}}
	for i, at := range []fleet.Site{{Zone: "z0", Rack: "r0", Machine: "a"}, {Zone: "z0", Rack: "r1", Machine: "b"}, {Zone: "z1", Machine: "c"}} {
		m := fleet.Member{Volume: fleet.NewVolumeID("a", uint32(i+1)), ID: fleet.NewMemberID(1, uint32(i+1)), Role: fleet.Voter, Machine: at.Machine}
		c.Members, will.Voters = append(c.Members, m), append(will.Voters, fleet.WillVoter{Volume: m.Volume, Member: m.ID, Site: at})
	}
	c.Mirrors = []fleet.Mirror{{ID: "m", Of: c.Identity(c.Members[0]), State: fleet.InForce}}
	will.Mirrors = []fleet.WillMirror{{ID: "m", Of: "a.1", Site: fleet.Site{Zone: "z2"}}}
	will.Voters[2].Tenure, will.Heir = "t", c.Identity(c.Members[2]).In(2, 1)
	shown := func() string {
		var out strings.Builder
		showWill(&out, c)
		return out.String()
	}
	require.Empty(t, shown())
	c.Will = will
	require.Regexp(t, `if zone z0 is lost, a\.3 on c recovers .* x\W+(and )?y\.`, shown())
	c.Members[0].Machine = "elsewhere"
	require.Contains(t, shown(), "out of date")
	c.StageWill(fleet.WillInEffect)
	require.Contains(t, shown(), "a.3 on c may be opening generation 2")
}
