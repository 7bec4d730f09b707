package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

func testHints(t *testing.T) *hints {
	o := &Operator{}
	o.crew = newCrew(t.Context(), o)
	return newHints(o, func(fleet.Identity) {})
}

func hint(serving bool, commit fleet.Index) api.VolumeHint {
	return api.VolumeHint{Volume: "a.1", UID: "u", Member: 1, Serving: serving, Floor: fleet.Floor{Commit: fleet.Position{Term: 1, Index: commit}}}
}

func TestALateReportGivesItsFloorsAndNothingElse(t *testing.T) {
	h := testHints(t)
	require.True(t, h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(false, 5)}}, true))
	require.False(t, h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(true, 9)}}, false))
	require.False(t, h.sighting("m", "a.1").Serving)
	require.EqualValues(t, 9, h.floorsOf("u")[1].Commit.Index)
	h.take("m", api.Report{Volumes: []api.VolumeHint{hint(true, 7)}}, true)
	require.EqualValues(t, 9, h.floorsOf("u")[1].Commit.Index, "a floor never falls")
}

func TestChangesAloneDoNotDescribeAMachine(t *testing.T) {
	h := testHints(t)
	require.False(t, h.take("m", api.Report{Volumes: []api.VolumeHint{hint(true, 1)}}, true))
	require.False(t, h.sighting("m", "a.1").Known)
}

func TestOnlyNewsWakesACluster(t *testing.T) {
	h := testHints(t)
	h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(true, 1)}}, true)
	clear(h.o.crew.woken)
	h.take("m", api.Report{Volumes: []api.VolumeHint{hint(true, 2)}}, true)
	require.Empty(t, h.o.crew.woken)
	h.take("m", api.Report{Full: true}, true)
	require.Contains(t, h.o.crew.woken, fleet.ClusterName("a"))
}

func TestAFloorThatWasForgottenIsHeardAgain(t *testing.T) {
	h := testHints(t)
	h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(true, 1)}}, true)
	h.forgetFloors("u")
	require.Empty(t, h.floorsOf("u"))
	h.take("m", api.Report{Volumes: []api.VolumeHint{hint(true, 2)}}, true)
	require.EqualValues(t, 2, h.floorsOf("u")[1].Commit.Index)
}
