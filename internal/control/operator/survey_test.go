package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

func TestAClusterWhoseAgentsHangIsNotCalledRecovering(t *testing.T) {
	c := fleet.Cluster{UID: "u", State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open, Members: []fleet.Member{
		{ID: hinted, Volume: "a.1", Machine: "m", Role: fleet.Voter},
		{ID: fleet.NewMemberID(1, 2), Volume: "a.2", Machine: "m2", Role: fleet.Voter},
		{ID: fleet.NewMemberID(1, 3), Volume: "a.3", Machine: "m3", Role: fleet.Voter},
	}}, Spec: fleet.Spec{Name: "a", Members: 3}}
	o := &Operator{hints: testHints(t)}
	for _, silent := range []fleet.MachineID{"m2", "m3"} {
		o.hints.take(silent, api.Report{Full: true}, true)
		later := time.Now().Add(time.Minute)
		require.True(t, o.hints.judge.Probed(silent, later, later, detect.NoAnswer))
	}
	stateWith := func(serving, alarm bool) message.State {
		h := hint(serving, 5)
		h.Running, h.Alarm = true, alarm
		o.hints.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{h}}, true)
		return o.stateOf(c).State
	}
	require.Equal(t, message.Unknown, stateWith(true, false), "the third voter hears a majority")
	require.Equal(t, message.Recovering, stateWith(true, true))
	require.Equal(t, message.Recovering, stateWith(false, false))
}

func TestAClusterThatIsBeingDeletedIsNotCountedAsDown(t *testing.T) {
	o := &Operator{hints: testHints(t)}
	row := o.stateOf(fleet.Cluster{UID: "u", State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Closing, Deletion: fleet.Deletion{Deleting: true}}})
	require.Equal(t, api.Counts{Clusters: 1, Deleting: 1}, api.Count([]message.Summary{row}))
}

func TestALoneVoterWithAFullMirrorIsNotCalledWritable(t *testing.T) {
	c := fleet.Cluster{UID: "u", State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open, Members: []fleet.Member{
		{ID: hinted, Volume: "a.1", Machine: "m", Role: fleet.Voter},
	}}, Spec: fleet.Spec{Name: "a", Members: 3}}
	o := &Operator{hints: testHints(t)}
	for full, want := range map[bool]message.State{false: message.Degraded, true: message.Recovering} {
		h := hint(true, 5)
		h.Running, h.OutOfMirror = true, full
		o.hints.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{h}}, true)
		require.Equal(t, want, o.stateOf(c).State)
	}
}
