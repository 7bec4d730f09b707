package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// order draws a ticket, and returns a function that sends a copy of the order.
func order[Req, Reply any](t *testing.T, bed *admintest.Bed, m rpc.Method[Req, Reply], req Req) (send func() error) {
	ticket, err := call(t, bed, pki.Admin, api.DrawTicket, rpc.None{})
	require.NoError(t, err)
	return func() error {
		_, err := m.Call(rpc.WithTicket(t.Context(), ticket), rpc.NewClient(bed.Credentials(pki.Admin, "sam"), pki.Operator), bed.Address, req)
		return err
	}
}

func give[Req, Reply any](t *testing.T, bed *admintest.Bed, m rpc.Method[Req, Reply], req Req) Reply {
	client, err := access.Open(bed.Dir)
	require.NoError(t, err)
	defer client.Close()
	reply, err := access.Change(t.Context(), client, m, req)
	require.NoError(t, err)
	return reply
}

func TestALateOrderChangesNothingThatCameAfterIt(t *testing.T) {
	type step = func(*testing.T, *admintest.Bed) func() error
	pause := func(req api.PauseRequest) step {
		req.For, req.Reason = time.Hour, "work"
		return func(t *testing.T, bed *admintest.Bed) func() error { return order(t, bed, api.SetPause, req) }
	}
	prioritize := func(priority int) step {
		return func(t *testing.T, bed *admintest.Bed) func() error {
			return order(t, bed, api.Prioritize, api.PriorityRequest{Cluster: "billing", Priority: priority})
		}
	}
	drain := func(undo bool) step {
		return func(t *testing.T, bed *admintest.Bed) func() error {
			return order(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z0r0m0"}, Undo: undo})
		}
	}
	apply := func(members int, rebalance bool) step {
		return func(t *testing.T, bed *admintest.Bed) func() error {
			return order(t, bed, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{{Name: "billing", Members: members}}, Rebalance: &rebalance})
		}
	}
	remove := func(t *testing.T, bed *admintest.Bed) func() error {
		return func() error {
			give(t, bed, api.Delete, api.DeleteRequest{Cluster: "billing", UID: bed.Record("billing").UID, NoLastWrites: true})
			record, err := bed.Store.Get(t.Context(), "billing")
			require.NoError(t, err)
			return bed.Store.Delete(t.Context(), record)
		}
	}
	billing := api.PauseRequest{Cluster: "billing"}
	for name, steps := range map[string][]step{
		"a pause":              {pause(billing), pause(api.PauseRequest{Cluster: "billing", Resume: true})},
		"a resume":             {pause(api.PauseRequest{Cluster: "billing", Resume: true}), pause(billing)},
		"a pause of the fleet": {pause(api.PauseRequest{Fleet: true}), pause(api.PauseRequest{Fleet: true, Resume: true})},
		"a priority":           {prioritize(5), prioritize(0)},
		"a priority, an apply": {prioritize(5), apply(3, false)},
		"a drain":              {drain(false), drain(true)},
		"an undrain":           {drain(true), drain(false)},
		"a size":               {apply(5, false), apply(3, false)},
		"a setting":            {apply(3, true), apply(3, false)},
		"an apply, a delete":   {apply(3, false), remove},
		"a pause, a namesake":  {pause(billing), remove, apply(3, false)},
	} {
		for _, arrived := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", whose first copy arrived: ", arrived), bubble.Subtest(func(t *testing.T) {
				bed := admintest.Start(t)
				bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
				give(t, bed, api.Apply, api.ApplyRequest{Rebalance: new(false)})
				late := steps[0](t, bed)
				if arrived {
					require.NoError(t, late())
				}
				for _, later := range steps[1:] {
					require.NoError(t, later(t, bed)())
				}
				state := func() []any {
					require.NoError(t, bed.Store.Sync(t.Context()))
					return []any{bed.Store.All(), bed.Store.CachedSettings()}
				}
				want := state()
				require.ErrorContains(t, late(), "a later order")
				require.Equal(t, want, state())
			}))
		}
	}
}

func TestOrdersOnOtherSubjectsDoNotOvertakeAndARepeatSucceeds(t *testing.T) {
	bubble.Run(t, testOrdersOnOtherSubjectsDoNotOvertakeAndARepeatSucceeds)
}

func testOrdersOnOtherSubjectsDoNotOvertakeAndARepeatSucceeds(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	pause := order(t, bed, api.SetPause, api.PauseRequest{Cluster: "billing", For: time.Hour, Reason: "work"})
	drain := order(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z0r0m0"}})
	give(t, bed, api.Prioritize, api.PriorityRequest{Cluster: "billing", Priority: 2})
	give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z0r0m1"}})
	require.NoError(t, drain())
	require.NoError(t, pause())
	once := bed.Record("billing")
	require.NotNil(t, once.Pause)
	require.NoError(t, pause())
	require.Equal(t, once, bed.Record("billing"), "the pause is no longer for it")
}

func TestALateCopyOfAnOverrideThatHasLapsedDoesNotArmItAgain(t *testing.T) {
	bubble.Run(t, testALateCopyOfAnOverrideThatHasLapsedDoesNotArmItAgain)
}

func testALateCopyOfAnOverrideThatHasLapsedDoesNotArmItAgain(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	override := order(t, bed, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})
	require.NoError(t, override())
	record, err := bed.Store.Get(t.Context(), "billing")
	require.NoError(t, err)
	require.NotNil(t, record.Override)
	record.Override = nil
	_, err = bed.Store.Put(t.Context(), record, nil)
	require.NoError(t, err)

	require.NoError(t, override())
	require.Nil(t, bed.Record("billing").Override)
}

func TestAShorterPauseLeavesALongerOneInForce(t *testing.T) {
	bubble.Run(t, testAShorterPauseLeavesALongerOneInForce)
}

func testAShorterPauseLeavesALongerOneInForce(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	for _, req := range []api.PauseRequest{{Cluster: "billing"}, {Fleet: true}} {
		inForce := func(length time.Duration, reason string) string {
			req.For, req.Reason = length, reason
			return give(t, bed, api.SetPause, req).Reason
		}
		require.Equal(t, "first", inForce(2*time.Hour, "first"))
		require.Equal(t, "first", inForce(time.Second, "shorter"))
		require.Equal(t, "longer", inForce(3*time.Hour, "longer"))
	}
}

func TestOfTwoDrainsAtOnceTheSecondSeesTheFirst(t *testing.T) {
	bubble.Run(t, testOfTwoDrainsAtOnceTheSecondSeesTheFirst)
}

func testOfTwoDrainsAtOnceTheSecondSeesTheFirst(t *testing.T) {
	bed := admintest.Start(t)
	var all []fleet.MachineID
	for _, m := range admintest.Machines(2, 2) {
		all = append(all, m.ID)
	}
	client := rpc.NewClient(bed.Credentials(pki.Admin, "sam"), pki.Operator) // one connection, so that they arrive together
	for range 5 {
		results, reasons := make(chan error), map[fleet.Reason]int{}
		for _, m := range all {
			go func() {
				_, err := api.Drain.Call(t.Context(), client, bed.Address, api.DrainRequest{Machines: []fleet.MachineID{m}})
				results <- err
			}()
		}
		for range all {
			reasons[fleet.ReasonOf(<-results)]++
		}
		require.Equal(t, map[fleet.Reason]int{"": len(all) - 1, fleet.Busy: 1}, reasons, "the last machine must stay")
		give(t, bed, api.Drain, api.DrainRequest{Machines: all, Undo: true})
	}
}

func TestADrainThatLeavesTooFewMachinesForAClusterIsRefused(t *testing.T) {
	bubble.Run(t, testADrainThatLeavesTooFewMachinesForAClusterIsRefused)
}

func testADrainThatLeavesTooFewMachinesForAClusterIsRefused(t *testing.T) {
	bed := admintest.Start(t)
	bed.See(func(view *api.Overview) { view.Machines = admintest.Machines(1, 2) })
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z0r0m1", "z1r0m0", "z1r0m1", "z2r0m0"))
	give(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z0r0m0"}})
	require.ErrorContains(t, order(t, bed, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{"z1r0m0"}})(), "a member of billing would have nowhere to go")
}

func TestALateDeletionGivesWayToALaterOrderOfAnyKind(t *testing.T) {
	for name, later := range map[string]func(*testing.T, *admintest.Bed){
		"an override": func(t *testing.T, bed *admintest.Bed) {
			give(t, bed, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})
		},
		"a pause": func(t *testing.T, bed *admintest.Bed) {
			give(t, bed, api.SetPause, api.PauseRequest{Cluster: "billing", For: time.Hour, Reason: "work"})
		},
		"one with no subject": func(t *testing.T, bed *admintest.Bed) {
			ticket, err := bed.Store.Ticket(t.Context())
			require.NoError(t, err)
			_, err = bed.Store.Carry(t.Context(), fleet.Order{Ticket: ticket}, "billing", func(c *fleet.Cluster) (bool, error) {
				c.Members[0].Unwanted = "its disk is slow"
				return true, nil
			})
			require.NoError(t, err)
		},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			bed := admintest.Start(t)
			bed.Add(blockedBilling())
			deletion := api.DeleteRequest{Cluster: "billing", UID: bed.Record("billing").UID, NoLastWrites: true}
			late := order(t, bed, api.Delete, deletion)
			later(t, bed)
			require.ErrorContains(t, late(), "a later order")
			require.False(t, bed.Record("billing").Deleting)
			give(t, bed, api.Delete, deletion)
			require.True(t, bed.Record("billing").Deleting)
		}))
	}
}

func TestAMachinesMaintenanceDoesNotEndWithinItsZones(t *testing.T) {
	bubble.Parallel(t, testAMachinesMaintenanceDoesNotEndWithinItsZones)
}

func testAMachinesMaintenanceDoesNotEndWithinItsZones(t *testing.T) {
	bed := admintest.Start(t)
	require.NoError(t, bed.Store.UpdateSettings(t.Context(), func(s *fleet.Settings) {
		s.Maintenance = &fleet.Maintenance{Place: "z0", Machines: []fleet.MachineID{"z0r0m0"}, Until: time.Now().Add(time.Hour)}
	}))
	require.ErrorContains(t, order(t, bed, api.Maintain, api.MaintainRequest{Place: "z0r0m0", End: true})(), "maintenance end z0`")
	require.NoError(t, order(t, bed, api.Maintain, api.MaintainRequest{Place: "z1", End: true})())
}
