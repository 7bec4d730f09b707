package admin_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func applying(specs ...fleet.Spec) api.ApplyRequest { return api.ApplyRequest{Specs: specs} }

func lastEvent(t *testing.T, bed *admintest.Bed, name fleet.ClusterName) fleet.Event {
	events, err := bed.Store.Events(t.Context(), name)
	require.NoError(t, err)
	require.NotEmpty(t, events)
	return events[len(events)-1]
}

func TestAProvisionersFileTakesNoPartInTheFleetsSettings(t *testing.T) {
	bubble.Run(t, testAProvisionersFileTakesNoPartInTheFleetsSettings)
}

func testAProvisionersFileTakesNoPartInTheFleetsSettings(t *testing.T) {
	bed := admintest.Start(t)
	admins := order(t, bed, api.Apply, api.ApplyRequest{Mirror: new(fleet.MirrorAll)})
	_, err := call(t, bed, pki.Provisioner, api.Apply, api.ApplyRequest{Mirror: new(fleet.MirrorExposed)})
	require.NoError(t, err)
	require.NoError(t, admins())
	settings, err := bed.Store.Settings(t.Context())
	require.NoError(t, err)
	require.Equal(t, fleet.MirrorAll, settings.Mirror)
}

func TestLabelsCrowdNoOtherChangeOutOfAnEvent(t *testing.T) {
	bubble.Run(t, testLabelsCrowdNoOtherChangeOutOfAnEvent)
}

func testLabelsCrowdNoOtherChangeOutOfAnEvent(t *testing.T) {
	bed, labels := admintest.Start(t), fleet.Labels{}
	for i := range fleet.MaxLabels - 1 {
		labels[fmt.Sprint(i)] = strings.Repeat("v", fleet.MaxLabelLength)
	}
	more := maps.Clone(labels)
	more["plan"] = "free"
	give(t, bed, api.Apply, applying(fleet.Spec{Name: "a", Members: 3, Labels: labels}))
	give(t, bed, api.Apply, applying(fleet.Spec{Name: "a", Members: 3, Labels: more, Retention: time.Hour}))
	require.Equal(t, "changed labels from none to plan=free; retention from 0s to 1h0m0s", lastEvent(t, bed, "a").What)
	give(t, bed, api.Apply, applying(fleet.Spec{Name: "a", Members: 3}))
	require.Contains(t, lastEvent(t, bed, "a").What, "retention from 1h0m0s to 0s")
}

func TestABackupIsListedWithWhoAskedForIt(t *testing.T) {
	bubble.Run(t, testABackupIsListedWithWhoAskedForIt)
}

func testABackupIsListedWithWhoAskedForIt(t *testing.T) {
	bed := admintest.Start(t)
	bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) { return fleet.Backup{Revision: 7}, nil })
	var req api.BackUpRequest
	req.Cluster = "a"
	_, err := call(t, bed, pki.Provisioner, api.BackUp, req)
	require.NoError(t, err)
	e := lastEvent(t, bed, "a")
	require.Equal(t, "provisioner/sam took a backup at revision 7", e.By+" "+e.What)
}

func TestCallsAtOnceShareTheRoomThatIsLeft(t *testing.T) {
	bubble.Run(t, testCallsAtOnceShareTheRoomThatIsLeft)
}

func testCallsAtOnceShareTheRoomThatIsLeft(t *testing.T) {
	bed := admintest.Start(t)
	bed.See(func(view *api.Overview) {
		view.Machines = admintest.Machines(1, 1)
		for i := range view.Machines {
			view.Machines[i].Capacity = 2
		}
	})
	var sends []func() error
	for i := range 10 {
		sends = append(sends, order(t, bed, api.Apply, applying(fleet.Spec{Name: fleet.ClusterName(fmt.Sprint("c", i)), Members: 3})))
	}
	var calls sync.WaitGroup
	for _, send := range sends {
		calls.Go(func() { t.Log(send()) })
	}
	calls.Wait()
	require.NoError(t, bed.Store.Sync(t.Context()))
	require.Len(t, bed.Store.All(), 2)
}

func TestWhatNoFleetFileCouldAskForIsRefused(t *testing.T) {
	bubble.Run(t, testWhatNoFleetFileCouldAskForIsRefused)
}

func testWhatNoFleetFileCouldAskForIsRefused(t *testing.T) {
	bed := admintest.Start(t)
	bed.See(func(view *api.Overview) { view.Machines = admintest.Machines(1, 1) })
	long := fleet.ClusterName(strings.Repeat("a", 48))
	give(t, bed, api.Apply, applying(fleet.Spec{Name: "a", Members: 3}, fleet.Spec{Name: long + "-12", Members: 3}))
	_, err := call(t, bed, pki.Admin, api.Apply, applying(fleet.Spec{Name: "a", Members: 5}))
	require.ErrorContains(t, err, "needs a machine of its own, and the fleet has 3")
	require.Equal(t, fleet.Invalid, reasonOf(call(t, bed, pki.Admin, api.Apply, applying(fleet.Spec{Name: long + "a", Members: 3}))))
	require.Equal(t, fleet.Invalid, reasonOf(call(t, bed, pki.Admin, api.Prioritize, api.PriorityRequest{Cluster: "a", Priority: 9_999_999})))
}

func TestAMachineThatJoinsADrainedZoneIsDrainedToo(t *testing.T) {
	bubble.Run(t, testAMachineThatJoinsADrainedZoneIsDrainedToo)
}

func testAMachineThatJoinsADrainedZoneIsDrainedToo(t *testing.T) {
	bed, zone := admintest.Start(t), fleet.Zone("z0").Place().AllMachines()
	join := func(id fleet.MachineID) {
		bed.See(func(view *api.Overview) {
			view.Machines = append(view.Machines, api.MachineView{ID: id, Zone: "z0", Rack: "z0r9", Capacity: 1})
		})
	}
	roomInZone := func() int {
		require.NoError(t, bed.Store.Sync(t.Context()))
		f, err := call(t, bed, pki.Admin, api.WhatIf, api.WhatIfRequest{Lose: []string{"z1", "z2"}})
		require.NoError(t, err)
		return f.Room
	}
	give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{zone}})
	join("first")
	join("second")
	require.Zero(t, roomInZone())
	give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"first"}, Undo: true})
	require.Equal(t, 1, roomInZone())
	give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{zone}, Undo: true})
	require.Equal(t, 4*39+2, roomInZone())
}

func TestWhatIfPromisesNothingForAPausedOrDisputedCluster(t *testing.T) {
	bubble.Run(t, testWhatIfPromisesNothingForAPausedOrDisputedCluster)
}

func testWhatIfPromisesNothingForAPausedOrDisputedCluster(t *testing.T) {
	bed := admintest.Start(t)
	for _, name := range []fleet.ClusterName{"disputed", "paused", "sound"} {
		look := admintest.Healthy(name, "z0r0m0", "z0r1m0", "z1r0m0")
		if name == "disputed" {
			look.Record.Dispute = "its copies differ"
		}
		bed.Add(look)
		for _, m := range look.Record.Members {
			bed.Place(scheduling.Volume{ID: m.Volume, Status: scheduling.Available, Machine: m.Machine})
		}
	}
	blockedAfter := func(pause api.PauseRequest) []fleet.ClusterName {
		pause.For, pause.Reason = time.Hour, "an inquiry"
		give(t, bed, api.SetPause, pause)
		require.NoError(t, bed.Store.Sync(t.Context()))
		f, err := call(t, bed, pki.Admin, api.WhatIf, api.WhatIfRequest{Lose: []string{"z0"}})
		require.NoError(t, err)
		return f.Blocked
	}
	require.ElementsMatch(t, []fleet.ClusterName{"disputed", "paused"}, blockedAfter(api.PauseRequest{Cluster: "paused"}))
	require.Len(t, blockedAfter(api.PauseRequest{Fleet: true}), 3)
}
