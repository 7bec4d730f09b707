package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
)

func TestADrainNamesTheKeptCopiesThatItWillUpload(t *testing.T) {
	bubble.Run(t, testADrainNamesTheKeptCopiesThatItWillUpload)
}

func testADrainNamesTheKeptCopiesThatItWillUpload(t *testing.T) {
	bed := admintest.Start(t)
	look := admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Record.Retired = []fleet.Retired{{Volume: "billing.7", Keep: true}, {Volume: "billing.8", Keep: true}, {Volume: "billing.9"}}
	look.Record.Mirrors = []fleet.Mirror{
		{ID: "kept", Of: fleet.Identity{Volume: "billing.7"}, Keeper: "z0r0m1", State: fleet.InForce, Keep: true},
		{ID: "live", Of: fleet.Identity{Volume: "billing.1"}, Keeper: "z1r0m1", State: fleet.InForce},
	}
	bed.Add(look)
	for id, local := range map[fleet.VolumeID]bool{"billing.7": true, "billing.8": false, "billing.9": true} {
		bed.Place(scheduling.Volume{ID: id, Status: scheduling.Available, Machine: "z0r0m1", Local: local})
	}
	require.Empty(t, give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z1r0m1"}}).Uploading)
	require.Equal(t, []fleet.Copy{
		{Volume: "billing.7", Machine: "z0r0m1", Use: fleet.Kept},
		{Volume: "billing.7", Mirror: "kept", Machine: "z0r0m1", Use: fleet.Kept},
	}, give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z0r0m1"}}).Uploading)
}

func TestSalvageNamesAnUploadedCopyThatTheStoreLacks(t *testing.T) {
	bubble.Run(t, testSalvageNamesAnUploadedCopyThatTheStoreLacks)
}

func testSalvageNamesAnUploadedCopyThatTheStoreLacks(t *testing.T) {
	bed := admintest.Start(t)
	look := admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Record.Losses = fleet.Losses{{Opened: 1, Override: 2, Volumes: []fleet.VolumeID{"billing.7"}, Voters: []fleet.VolumeID{"billing.7"}}}
	look.Record.NoteUploaded(fleet.Copy{Volume: "billing.7"}, 2)
	bed.Add(look)
	kept := give(t, bed, api.ListKept, fleet.ClusterName("billing"))
	require.Len(t, kept, 1)
	require.True(t, kept[0].Needed)
	require.Contains(t, kept[0].Problem.Detail, "the backup store does not show it")
}
