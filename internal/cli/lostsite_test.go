package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

func TestANameThatALostFleetDeletedDoesNotGoBackInRevision(t *testing.T) {
	bubble.Run(t, testANameThatALostFleetDeletedDoesNotGoBackInRevision)
}

func testANameThatALostFleetDeletedDoesNotGoBackInRevision(t *testing.T) {
	o, gone := onCall{admintest.Start(t), t}, admintest.Healthy("shop", "a", "b", "c").Record
	gone.Deleting, gone.History = true, 5e9
	require.NoError(t, o.Backups.PutDeletion(t.Context(), fleet.RecordCopy{Fleet: "lost", Version: 9, Record: gone}))
	require.NotContains(t, o.run(0, "apply", "-f", o.file("clusters: [{name: shop}]")), "BLOCKED")
	made, err := o.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	require.Greater(t, made.History, gone.History)
}

func TestRestoringAllAgainWaitsForARestoreOnRecord(t *testing.T) {
	bubble.Run(t, testRestoringAllAgainWaitsForARestoreOnRecord)
}

func testRestoringAllAgainWaitsForARestoreOnRecord(t *testing.T) {
	o, lost, end := onCall{admintest.Start(t), t}, backup.Cluster{Name: "shop", UID: "u"}, fleet.Position{Term: 2, Index: 9}
	require.NoError(t, o.Backups.PutSegment(t.Context(), lost, &backup.Segment{Last: end, Revision: 5, At: time.Now()}, backup.Contents{}))
	require.NoError(t, o.Backups.NoteSuccession(t.Context(), lost, end, "next"))
	c := fleet.Inherit(lost.UID, fleet.Spec{Name: "shop", Members: 3}, 5, fleet.LeaseBound{})
	c.Override = &fleet.Override{Restore: true, Block: fleet.Block{Backup: &fleet.Backup{Key: "shop/imported/x", Revision: 5}}}
	c.Succeed("next")
	_, err := o.Store.Put(t.Context(), ledger.Record{Cluster: c}, nil)
	require.NoError(t, err)
	require.Contains(t, o.run(1, "restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "lost", "--wait", "1ms"), "did not take writes")
}
