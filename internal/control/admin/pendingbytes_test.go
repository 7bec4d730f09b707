package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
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
	var result error
	if checkBytesToApply(map[fleet.ClusterName]fleet.Spec{second.Name: second}, []fleet.Cluster{{Spec: first}}, view, nil) == nil {
		result = errors.New("both are taken, though only one fits")
	}
	known.Bug{Name: "applies-at-once-count-on-the-same-bytes", Symptom: "both are taken"}.Always(t, result)
}
