package reconcile

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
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

func TestAKeptVolumeWithNeitherManifestNorLogGoesWithItsOwner(t *testing.T) {
	kept := fleet.NewVolumeID("x", 9)
	g := newRig(t)
	g.record.Retired = []fleet.Retired{{Volume: kept, Keep: true}}
	g.step(Start{})
	g.sleep(routineDelay)
	g.step(News{})
	g.beginLook()
	for _, e := range take[AskAgent](g) { // only a database is left, of a cluster that a person has deleted
		g.step(e.Answer(AgentWord{Volume: &message.VolumeState{Mounted: true, Fault: fleet.Refuse(fleet.Damaged, "it has no manifest")}}, nil))
	}
	for _, e := range take[FindDeleted](g) {
		g.step(e.Answer("other", nil))
	}
	for _, e := range take[WasDeleted](g) {
		g.step(e.Answer(true, nil))
	}
	var result error
	if !one[Decided](g).Seen.Volumes[kept].OwnerDeleted {
		result = errors.New("the deleted cluster's values stay")
	}
	known.Bug{Name: "a deleted cluster's values stay on a volume that names no owner", Symptom: "values stay"}.Always(t, result)
}
