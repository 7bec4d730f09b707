package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAPausedClusterThatIsBehindIsSealedOnceItsMembersAreHeard(t *testing.T) {
	s := healthy(3)
	s.Paused = true
	s.Cluster.BlockBehindStore(entry(50))
	for _, n := range []int{2, 3} {
		s.see(n, func(v *Seen) { v.Agent, v.Member = nil, nil })
	}
	for _, runs := range []bool{false, true} {
		sight := func(_ fleet.MachineID, v fleet.VolumeID) detect.Sighting {
			return detect.Sighting{Known: v == vol(1), VolumeHint: message.VolumeHint{Running: runs}}
		}
		require.Equal(t, runs, DueInPause(&s.Cluster, detect.Survey{}, sight))
	}
	d := Next(s.Observation, nil)
	require.Nil(t, d.Record)
	require.Len(t, d.Steps, 1)
	require.Equal(t, message.TestifyRequest{VolumeRef: message.VolumeRef{UID: s.Cluster.UID, Volume: vol(1)}, Seal: 1}, *d.Steps[0].Testify)
}

func TestInAPauseOnlyAnOverrideThatGivesWayLapses(t *testing.T) {
	for _, restore := range []bool{false, true} {
		s := healthy(3)
		s.Paused, s.Reports = true, detect.Survey{Voters: 3, Serving: 2}
		s.Cluster.NoteOverride(fleet.Override{Restore: restore})
		d := Next(s.Observation, nil)
		require.Empty(t, d.Steps)
		require.Equal(t, !restore, d.Record != nil && d.Record.Override == nil)
	}
}

func TestAPausedClusterStillGetsNewLimits(t *testing.T) {
	s := healthy(3)
	s.Paused, s.Reports = true, detect.Survey{Voters: 3, Serving: 3}
	require.Empty(t, s.next())
	s.Cluster.Spec.Limits.Watches = 1
	sight := func(_ fleet.MachineID, v fleet.VolumeID) detect.Sighting {
		return detect.Sighting{Known: true, VolumeHint: message.VolumeHint{Member: s.Cluster.Member(v).ID, Running: true, Serving: true}}
	}
	require.True(t, DueInPause(&s.Cluster, detect.SurveyOf(s.Cluster, sight), sight))
	require.Len(t, s.next(), 3)
	require.Equal(t, s.Cluster.Spec.Limits, s.last.Steps[0].Admit.Limits)
}
