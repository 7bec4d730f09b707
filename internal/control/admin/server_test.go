package admin_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func call[Req, Reply any](t *testing.T, bed *admintest.Bed, role pki.Role, m rpc.Method[Req, Reply], req Req) (Reply, error) {
	return m.Call(t.Context(), rpc.NewClient(bed.Credentials(role, "sam"), pki.Operator), bed.Address, req)
}

func reasonOf[T any](_ T, err error) fleet.Reason { return fleet.ReasonOf(err) }

func blockedBilling() message.Assessment {
	return admintest.Blocked("billing", fleet.OutOfReach, "z0r0m0", "z0r1m0", "z1r0m0")
}

func TestOnlyAnAdminChangesAnything(t *testing.T) {
	bubble.Run(t, testOnlyAnAdminChangesAnything)
}

func testOnlyAnAdminChangesAnything(t *testing.T) {
	bed := admintest.Start(t)
	for _, role := range []pki.Role{pki.Viewer, pki.Tenant, pki.Agent, pki.Member, pki.Platform} {
		for _, reason := range []fleet.Reason{
			reasonOf(call(t, bed, role, api.Apply, api.ApplyRequest{})), reasonOf(call(t, bed, role, api.AdmitTenant, api.TenantRequest{})),
			reasonOf(call(t, bed, role, api.GiveOverride, message.OverrideRequest{})), reasonOf(call(t, bed, role, api.SetPause, api.PauseRequest{})),
			reasonOf(call(t, bed, role, api.Prioritize, api.PriorityRequest{})), reasonOf(call(t, bed, role, api.Delete, api.DeleteRequest{})),
			reasonOf(call(t, bed, role, api.Drain, api.DrainRequest{})),
		} {
			require.Equal(t, fleet.Denied, reason, role)
		}
		_, err := call(t, bed, role, api.GetStatus, api.StatusRequest{})
		require.Equal(t, role == pki.Viewer, err == nil, role)
	}
}

func TestAnOverrideIsRefusedUnlessAFreshLookSupportsIt(t *testing.T) {
	bubble.Run(t, testAnOverrideIsRefusedUnlessAFreshLookSupportsIt)
}

func testAnOverrideIsRefusedUnlessAFreshLookSupportsIt(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	for name, change := range map[string]func(*message.Assessment){
		"the evidence changed":               func(a *message.Assessment) { a.Block.Plan = "p-other" },
		"a volume came back":                 func(a *message.Assessment) { a.Block = nil },
		"nothing is left":                    func(a *message.Assessment) { a.Block.Source = "" },
		"the look was at another generation": func(a *message.Assessment) { a.Record.Generation++ },
		"the look was at a namesake":         func(a *message.Assessment) { a.Record.UID = "other" },
	} {
		look := blockedBilling()
		change(&look)
		bed.Find(look)
		_, err := call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})
		require.Contains(t, []fleet.Reason{fleet.Mismatch, fleet.Empty}, fleet.ReasonOf(err), name)
		require.Equal(t, blockedBilling().Record, bed.Record("billing"), name)
	}
}

// This runs in real time, since overrides are listed by the time of their giving.
func TestRacingCopiesOfAnOverrideAreRecordedOnce(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	req, client := message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"}, rpc.NewClient(bed.Credentials(pki.Admin, "kim"), pki.Operator)
	var group errgroup.Group
	for range 12 {
		group.Go(func() error { _, err := api.GiveOverride.Call(t.Context(), client, bed.Address, req); return err })
	}
	require.NoError(t, group.Wait())
	all, err := bed.Store.Overrides(t.Context())
	require.NoError(t, err)
	require.Len(t, all, 1)
	require.Equal(t, "kim", all[0].By)
	require.Equal(t, *blockedBilling().Block, all[0].Block)
	require.Equal(t, fleet.Closing, bed.Record("billing").Phase)

	req.ConfirmedStopped, req.Reason = true, "pulled their plugs"
	_, err = call(t, bed, pki.Admin, api.GiveOverride, req)
	require.NoError(t, err)
	require.True(t, bed.Record("billing").Override.ConfirmedStopped)
	all, err = bed.Store.Overrides(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"kim", "sam"}, []string{all[0].By, all[1].By}, "each person's word is kept")
}

func TestAWrongApplyChangesNothing(t *testing.T) {
	bubble.Run(t, testAWrongApplyChangesNothing)
}

func testAWrongApplyChangesNothing(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	good := fleet.Spec{Name: "good", Members: 3}
	for name, bad := range map[string]fleet.Spec{
		"size": {Name: "bad", Members: 4}, "name": {Name: "a/b", Members: 3}, "twice": good,
		"place":       {Name: "bad", Members: 3, Layout: []string{"z0", "z7", "z1"}},
		"late import": {Name: "billing", Members: 3, Seed: &fleet.Backup{SHA256: "ab"}},
	} {
		require.Equal(t, fleet.Invalid, reasonOf(call(t, bed, pki.Admin, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{good, bad}, Rebalance: new(true)})), name)
	}
	require.NoError(t, bed.Store.Sync(t.Context()))
	require.Len(t, bed.Store.All(), 1)
	require.Nil(t, bed.Store.CachedSettings().Rebalance)
}

func TestALateDeleteSparesANamesake(t *testing.T) {
	bubble.Run(t, testALateDeleteSparesANamesake)
}

func testALateDeleteSparesANamesake(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	require.Equal(t, fleet.Mismatch, reasonOf(call(t, bed, pki.Admin, api.Delete, api.DeleteRequest{Cluster: "billing", UID: "earlier", NoLastWrites: true})))
	require.False(t, bed.Record("billing").Deleting)
}

func TestALaterClusterHasAHigherTicket(t *testing.T) {
	bubble.Run(t, testALaterClusterHasAHigherTicket)
}

func testALaterClusterHasAHigherTicket(t *testing.T) {
	bed := admintest.Start(t)
	var last fleet.Ticket
	for _, name := range []fleet.ClusterName{"a", "b"} {
		give(t, bed, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{{Name: name, Members: 3}}})
		require.Greater(t, bed.Record(name).Made, last)
		last = bed.Record(name).Made
	}
}

func TestANamesakeBeginsPastADeletedClusterThatARebuildForgot(t *testing.T) {
	bubble.Run(t, testANamesakeBeginsPastADeletedClusterThatARebuildForgot)
}

func testANamesakeBeginsPastADeletedClusterThatARebuildForgot(t *testing.T) {
	bed := admintest.Start(t)
	look := blockedBilling()
	look.Record.Override = &fleet.Override{Cluster: ledger.OverrideOfLedger} // which puts a rebuild on the list
	bed.Add(look)
	deleted := fleet.NewCluster("earlier", fleet.Spec{Name: "a", Members: 3})
	deleted.Opened, deleted.History, deleted.Deleting = 1, 5e9, true
	require.NoError(t, bed.Backups.PutRecordCopy(t.Context(), fleet.RecordCopy{Record: deleted}))
	give(t, bed, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{{Name: "a", Members: 3}, {Name: "b", Members: 3}}})
	require.EqualValues(t, 6e9, bed.Record("a").History)
	require.Zero(t, bed.Record("b").History)
}

func scrapeAs(t *testing.T, bed *admintest.Bed, role pki.Role) (int, string) {
	response, err := rpc.NewClient(bed.Credentials(role, "billing"), pki.Operator).Get("https://" + bed.Address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestADrainedMachineCountsAsNoRoom(t *testing.T) {
	bubble.Run(t, testADrainedMachineCountsAsNoRoom)
}

func testADrainedMachineCountsAsNoRoom(t *testing.T) {
	bed := admintest.Start(t)
	var drained []fleet.MachineID
	bed.See(func(view *api.Overview) {
		for _, m := range view.Machines {
			if m.Zone == "z0" {
				drained = append(drained, m.ID)
			}
		}
	})
	give(t, bed, api.Drain, api.DrainRequest{Machines: drained})
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, text := scrapeAs(t, bed, pki.Viewer)
		require.Contains(c, text, `requorum_volume_room{zone="z0"} 0`+"\n")
	}, 30*time.Second, 20*time.Millisecond)
}

func TestMetrics(t *testing.T) {
	bubble.Run(t, testMetrics)
}

func testMetrics(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	bed.See(func(view *api.Overview) { view.Machines[0].Silent, view.Waiting = true, map[string]int{"attach": 7} })
	bed.See(func(view *api.Overview) { view.Verdict = detect.Verdict{Health: detect.Sick, Zone: "z0"} })
	bed.See(func(view *api.Overview) { view.Machines[1].ID, view.Machines[1].Slow = "m7", "its syncs take long" })
	code, _ := scrapeAs(t, bed, pki.Tenant)
	require.Equal(t, http.StatusForbidden, code)
	_, text := scrapeAs(t, bed, pki.Viewer)
	require.Contains(t, text, `requorum_certificate_end_timestamp_seconds{name="",role="authority"}`)
	require.Regexp(t, `requorum_certificate_end_timestamp_seconds{name="\w+",role="viewer"}`, text)
	for _, line := range []string{
		`requorum_clusters{state="Blocked"} 1`, `requorum_clusters{state="Unknown"} 0`, `requorum_machines{state="silent",zone="z0"} 1`, `requorum_machines_lost{zone="z0"} 1`,
		`requorum_volume_room{zone="z0"} 117`, `requorum_waiting_steps{resource="attach"} 7`, `requorum_ledger_loaded 1`,
		`requorum_machines_unwell{health="sick",zone="z0"} 4`, `requorum_machines_unwell{health="failing",zone="z0"} 0`,
		`requorum_machine_slow{machine="m7",zone="z0"} 1`,
		`requorum_fleet_paused 0`, `requorum_scheduler_silent 0`, `requorum_oldest_observation_seconds 0`,
		`requorum_cluster_trouble{cluster="billing",priority="0",trouble="down"} 1`, `requorum_cluster_bytes{cluster="billing"} 0`,
	} {
		require.Contains(t, text, line+"\n")
	}
}
