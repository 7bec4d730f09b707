package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func testHints(t *testing.T) *hints {
	o := &Operator{Config: Config{SuspectAfter: DefaultSuspectAfter}}
	o.crew = newCrew(t.Context(), o)
	h := newHints(o, func(fleet.Identity) {})
	h.custody = placed{"a.1": "m"}
	return h
}

// placed says where the volumes of cluster u are.
type placed map[fleet.VolumeID]fleet.MachineID

func (p placed) has(m fleet.MachineID, v fleet.VolumeID) bool    { return p[v] == m }
func (placed) belongs(_ fleet.VolumeID, u fleet.ClusterUID) bool { return u == "u" }
func (placed) informed() bool                                    { return true }

func TestAMachineSpeaksOnlyForItsOwnVolumes(t *testing.T) {
	h := testHints(t)
	var shown []fleet.Identity
	h.observe = func(id fleet.Identity) { shown = append(shown, id) }
	for _, recent := range []bool{true, false} {
		h.take("other", api.Report{Full: true, Volumes: []api.VolumeHint{hint(true, 5)}}, recent)
	}
	h.review(true)
	require.Empty(t, h.floorsOf("u"))
	require.Empty(t, shown)

	stranger := hint(true, 5)
	stranger.UID = "another cluster"
	h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{stranger}}, true)
	require.Empty(t, h.floorsOf(stranger.UID))

	h.custody, shown = placed{"a.1": "other"}, nil
	h.review(false)
	require.EqualValues(t, 5, h.floorsOf("u")[hinted.FloorKey(1)].Commit.Index, "its agent heard of the move first")
	require.Len(t, shown, 1)

	h.custody = placed{}
	h.take("other", api.Report{Volumes: []api.VolumeHint{hint(false, 8)}}, false)
	require.EqualValues(t, 8, h.floorsOf("u")[hinted.FloorKey(1)].Commit.Index, "a floor from before the volume left")
}

var hinted = fleet.NewMemberID(1, 1)

func hint(serving bool, commit fleet.Index) api.VolumeHint {
	return api.VolumeHint{Volume: "a.1", UID: "u", Member: hinted, Serving: serving, Floor: fleet.Floor{Commit: fleet.Position{Term: 1, Index: commit}}}
}

func TestALateReportGivesItsFloorsAndNothingElse(t *testing.T) {
	h := testHints(t)
	require.True(t, h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(false, 5)}}, true))
	require.False(t, h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{hint(true, 9)}}, false))
	require.False(t, h.sighting("m", "a.1").Serving)
	require.EqualValues(t, 9, h.floorsOf("u")[hinted.FloorKey(1)].Commit.Index)
	h.take("m", api.Report{Volumes: []api.VolumeHint{hint(true, 7)}}, true)
	require.EqualValues(t, 9, h.floorsOf("u")[hinted.FloorKey(1)].Commit.Index, "a floor never falls")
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
	require.EqualValues(t, 2, h.floorsOf("u")[hinted.FloorKey(1)].Commit.Index)
}
