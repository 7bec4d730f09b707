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
