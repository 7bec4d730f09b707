package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAKeptVolumeWithNoManifestIsAskedWhoseLogItHolds(t *testing.T) {
	kept := fleet.NewVolumeID("x", 9)
	log := fleet.LogOwner{Cluster: fleet.ClusterUID("other").EtcdClusterID(1), Member: fleet.NewMemberID(2, 1)}
	for _, deleted := range []fleet.ClusterUID{"", "other"} {
		g := newRig(t)
		g.record.Retired = []fleet.Retired{{Volume: kept, Keep: true}}
		g.step(Start{})
		g.sleep(routineDelay)
		g.step(News{})
		g.beginLook()
		for _, e := range take[AskAgent](g) {
			g.step(e.Answer(AgentWord{Volume: &message.VolumeState{Mounted: true, LogOwner: log}}, nil))
		}
		asked := one[FindDeleted](g)
		require.Equal(t, log, asked.Log)
		g.step(asked.Answer(deleted, nil))
		seen := one[Decided](g).Seen.Volumes[kept]
		require.Equal(t, deleted, seen.DeletedLog)
		require.Equal(t, deleted != "", seen.OwnerDeleted)
	}
}
