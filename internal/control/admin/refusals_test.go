package admin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
)

func TestASurvivorOfABlockedClusterCannotBeReplaced(t *testing.T) {
	bubble.Run(t, testASurvivorOfABlockedClusterCannotBeReplaced)
}

func testASurvivorOfABlockedClusterCannotBeReplaced(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	before := bed.Record("billing")
	for _, m := range before.Members {
		require.ErrorContains(t, order(t, bed, api.Replace, api.ReplaceRequest{Volume: m.Volume, Reason: "it is slow"})(), "is being recovered")
	}
	require.Equal(t, before, bed.Record("billing"))
}

func TestAnOrderToReplaceIsRecordedThoughTheMemberIsMarkedAlready(t *testing.T) {
	bubble.Run(t, testAnOrderToReplaceIsRecordedThoughTheMemberIsMarkedAlready)
}

func testAnOrderToReplaceIsRecordedThoughTheMemberIsMarkedAlready(t *testing.T) {
	bed := admintest.Start(t)
	c := admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0")
	mark := fleet.Eviction{Why: "its volume is out of reach", Away: true}
	c.Record.Members[0].Evict = &mark
	bed.Add(c)
	require.NoError(t, order(t, bed, api.Replace, api.ReplaceRequest{Volume: c.Record.Members[0].Volume, Reason: "a suspect disk"})())
	m := bed.Record("billing").Members[0]
	require.Contains(t, m.Unwanted, "a suspect disk", "a recovery, or its return, drops the operator's mark")
	require.Equal(t, mark, *m.Evict)
}

func TestApplyTakesNoMoreMembersThanTheFleetHolds(t *testing.T) {
	bubble.Run(t, testApplyTakesNoMoreMembersThanTheFleetHolds)
}

func testApplyTakesNoMoreMembersThanTheFleetHolds(t *testing.T) {
	bed := admintest.Start(t)
	bed.See(func(view *api.Overview) {
		for i := range view.Machines {
			view.Machines[i].Capacity = 1
		}
	})
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	apply := func(sizes ...int) error {
		var req api.ApplyRequest
		for i, size := range sizes {
			req.Specs = append(req.Specs, fleet.Spec{Name: fleet.ClusterName(fmt.Sprint("new", i)), Members: size})
		}
		err := order(t, bed, api.Apply, req)()
		require.NoError(t, bed.Store.Sync(t.Context()))
		return err
	}
	require.ErrorContains(t, apply(3, 3, 5), "needs 11 more volumes, and the fleet has room for 9")
	require.Len(t, bed.Store.All(), 1)
	require.NoError(t, apply(3, 3, 3))
	require.ErrorContains(t, apply(3, 3, 5), "needs 2 more volumes, and the fleet has room for 0")
	require.NoError(t, apply(3, 3, 3), "a full fleet takes the file that it has")
}
