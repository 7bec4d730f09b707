package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

func TestApplyCountsTheBytesOfAClusterThatIsNotPlacedYet(t *testing.T) {
	var view api.Overview
	each := room.Machine{Disk: room.Disk{Size: 10 << 30, Free: 10 << 30}, Memory: room.Memory{Size: 64 << 30, Free: 64 << 30}}
	for _, id := range []fleet.MachineID{"a", "b", "c"} {
		view.Machines = append(view.Machines, api.MachineView{ID: id, Capacity: 10, Room: each})
	}
	large := func(name fleet.ClusterName) fleet.Spec {
		return fleet.Spec{Name: name, Members: 3, Seed: &fleet.Backup{Bytes: 6 << 30}}
	}
	first, second := large("first"), large("second")
	require.NoError(t, checkBytesToApply(map[fleet.ClusterName]fleet.Spec{first.Name: first}, nil, view, nil))
	require.Error(t, checkBytesToApply(map[fleet.ClusterName]fleet.Spec{first.Name: first, second.Name: second}, nil, view, nil))
	beside := func(other fleet.Cluster, spec fleet.Spec) error {
		return checkBytesToApply(map[fleet.ClusterName]fleet.Spec{spec.Name: spec}, []fleet.Cluster{other}, view, nil)
	}
	require.Error(t, beside(fleet.Cluster{Spec: first}, second))
	require.NoError(t, beside(fleet.Cluster{Spec: first}, first), "a repeat")
	require.NoError(t, beside(fleet.Cluster{Spec: first}, fleet.Spec{Name: "empty", Members: 3}))

	stuck := large("stuck")
	stuck.Seed.Bytes = 20 << 30
	require.NoError(t, beside(fleet.Cluster{Spec: stuck}, second))

	view.Clusters = []message.Summary{{Name: first.Name, Bytes: 6 << 30}}
	placed := fleet.Cluster{Spec: first, State: fleet.State{Members: []fleet.Member{{Machine: "a"}, {Machine: "b"}, {Machine: "c"}}}}
	require.NoError(t, beside(placed, second), "the machines' room counts it")
}

func TestApplyCountsTheBytesOfAClusterThatHasYetToGrow(t *testing.T) {
	view := api.Overview{Clusters: []message.Summary{{Name: "first", Bytes: 6 << 30}, {Name: "second", Bytes: 6 << 30}}}
	each := room.Machine{Disk: room.Disk{Size: 10 << 30, Free: 10 << 30}, Memory: room.Memory{Size: 64 << 30, Free: 64 << 30}}
	for _, id := range []fleet.MachineID{"d", "e"} {
		view.Machines = append(view.Machines, api.MachineView{ID: id, Capacity: 10, Room: each})
	}
	three := fleet.State{Members: []fleet.Member{{Machine: "a"}, {Machine: "b"}, {Machine: "c"}}}
	records := []fleet.Cluster{{Spec: fleet.Spec{Name: "first", Members: 3}, State: three}, {Spec: fleet.Spec{Name: "second", Members: 3}, State: three}}
	first, second := fleet.Spec{Name: "first", Members: 5}, fleet.Spec{Name: "second", Members: 5}
	require.NoError(t, checkBytesToApply(map[fleet.ClusterName]fleet.Spec{first.Name: first}, records, view, nil))
	require.Error(t, checkBytesToApply(map[fleet.ClusterName]fleet.Spec{first.Name: first, second.Name: second}, records, view, nil))
	records[0].Spec = first
	var result error
	if checkBytesToApply(map[fleet.ClusterName]fleet.Spec{second.Name: second}, records, view, nil) == nil {
		result = errors.New("both are taken, though only one fits")
	}
	known.Bug{Name: "applies-at-once-count-on-the-same-bytes", Symptom: "both are taken"}.Always(t, result)
}
