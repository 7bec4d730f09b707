package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestOverridesSayWhatBecameOfThem(t *testing.T) {
	bubble.Run(t, testOverridesSayWhatBecameOfThem)
}

func testOverridesSayWhatBecameOfThem(t *testing.T) {
	bed := admintest.Start(t)
	for _, name := range []fleet.ClusterName{"waits", "lapses", "runs"} {
		bed.Add(admintest.Blocked(name, fleet.OutOfReach, "z0r0m0", "z0r1m0", "z1r0m0"))
		for _, confirmed := range []bool{false, true} {
			_, err := call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: name, Plan: "p-" + string(name), Reason: "fire", ConfirmedStopped: confirmed})
			require.NoError(t, err)
		}
		record, err := bed.Store.Get(t.Context(), name)
		require.NoError(t, err)
		if name == "waits" {
			continue
		}
		// Five entries are known to be lost after all, not the plan's twelve.
		cert := &fleet.Certificate{Cluster: name, Generation: 2, Case: fleet.Case{Opened: 1, Closing: 1, Floors: fleet.Floors{fleet.FloorKey(fleet.NewMemberID(1, 1)): {Commit: fleet.Position{Index: 5}}}}}
		if name == "runs" {
			cert.Override = record.Override
		}
		record.Override = nil
		record, err = bed.Store.Put(t.Context(), record, cert)
		require.NoError(t, err)
		require.NoError(t, bed.Store.Delete(t.Context(), record), "the outcome outlives the certificates")
	}
	all, err := call(t, bed, pki.Viewer, api.ListOverrides, rpc.None{})
	require.NoError(t, err)
	require.Len(t, all, 6)
	want := map[fleet.ClusterName][]any{"waits": {fleet.Pending, uint64(12)}, "lapses": {fleet.Lapsed, uint64(0)}, "runs": {fleet.CarriedOut, uint64(5)}}
	for _, o := range all {
		require.Equal(t, want[o.Cluster], []any{o.Outcome, o.Block.LostEntries}, o.Cluster)
	}
}

func TestAViewerIsShownNoLeaseAndALimitHasBounds(t *testing.T) {
	bubble.Run(t, testAViewerIsShownNoLeaseAndALimitHasBounds)
}

func testAViewerIsShownNoLeaseAndALimitHasBounds(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	for _, limit := range []time.Duration{-time.Second, fleet.MaxRevokeLeases + 1} {
		require.Equal(t, fleet.Invalid, reasonOf(call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire", RevokeLeases: &limit})))
	}
	require.Nil(t, bed.Record("billing").Override)
}

func TestAnOverrideDoesNotGoBackToAnOldSnapshotWhoseArchiveHasMore(t *testing.T) {
	bubble.Run(t, testAnOverrideDoesNotGoBackToAnOldSnapshotWhoseArchiveHasMore)
}

func testAnOverrideDoesNotGoBackToAnOldSnapshotWhoseArchiveHasMore(t *testing.T) {
	bed := admintest.Start(t)
	look := blockedBilling()
	base := fleet.Backup{Key: "old", Applied: fleet.Position{Term: 1, Index: 10}, Revision: 5, At: time.Now().Add(-20 * time.Hour)}
	look.Block.Source, look.Block.Backup = "", &base
	bed.Add(look)
	segment := backup.Segment{After: base.Applied, Last: fleet.Position{Term: 1, Index: 90}, Revision: 77, At: time.Now()}
	require.NoError(t, bed.Backups.PutSegment(t.Context(), backup.Cluster{Name: "billing", UID: bed.Record("billing").UID}, &segment, backup.Contents{}))
	_, err := call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})
	require.ErrorContains(t, err, "restore billing --to-revision 77")
	require.Nil(t, bed.Record("billing").Override)
}

func TestARestoreThatNeverOpenedIsListedAsReplaced(t *testing.T) {
	bubble.Run(t, testARestoreThatNeverOpenedIsListedAsReplaced)
}

func testARestoreThatNeverOpenedIsListedAsReplaced(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	record, err := bed.Store.Get(t.Context(), "billing")
	require.NoError(t, err)
	var earlier *fleet.Origin
	for i, key := range []string{"opens", "fails", "replaces"} {
		g, to := fleet.Generation(i+1), &fleet.Backup{Key: key}
		cert := &fleet.Certificate{
			Cluster: "billing", Generation: g + 1, Case: fleet.Case{Opened: min(g, 2), Closing: g, Earlier: earlier}, Origin: fleet.Origin{Backup: to},
			Override: &fleet.Override{Cluster: "billing", Generation: g, At: time.Unix(int64(g), 0), Plan: key, Restore: true, Block: fleet.Block{Backup: to}},
		}
		record, err = bed.Store.Put(t.Context(), record, cert)
		require.NoError(t, err)
		if key == "fails" {
			earlier = &cert.Origin
		}
	}
	outcomes := func() (found []fleet.Outcome) {
		all, err := call(t, bed, pki.Viewer, api.ListOverrides, rpc.None{})
		require.NoError(t, err)
		for _, o := range all {
			found = append(found, o.Outcome)
		}
		return found
	}
	want := []fleet.Outcome{fleet.CarriedOut, fleet.Replaced, fleet.CarriedOut}
	require.Equal(t, want, outcomes())
	require.NoError(t, bed.Store.Delete(t.Context(), record))
	require.Equal(t, want, outcomes(), "the outcome outlives the certificates")
}

func TestACopyTakesNoOverrideUntilItHasClaimedTheStore(t *testing.T) {
	bubble.Run(t, testACopyTakesNoOverrideUntilItHasClaimedTheStore)
}

func testACopyTakesNoOverrideUntilItHasClaimedTheStore(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(blockedBilling())
	override := func() string {
		return string(reasonOf(call(t, bed, pki.Admin, api.GiveOverride, message.OverrideRequest{Cluster: "billing", Plan: "p-billing", Reason: "fire"})))
	}
	bed.Backups.WriteAs("fleet", "original")
	require.NoError(t, bed.Backups.Claim(t.Context(), "it came first", fleet.Version02))
	bed.Backups.WriteAs("fleet", "copy")
	require.EqualValues(t, fleet.Mismatch, override())
	require.Nil(t, bed.Record("billing").Override)

	require.NoError(t, bed.Backups.Claim(t.Context(), "the original is gone", fleet.Version02))
	require.Empty(t, override())
}
