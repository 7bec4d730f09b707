package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
)

func TestALostFleetsClientsAreLetInOnlyIfItListedThoseThatItRevoked(t *testing.T) {
	bubble.Run(t, testALostFleetsClientsAreLetInOnlyIfItListedThoseThatItRevoked)
}

func testALostFleetsClientsAreLetInOnlyIfItListedThoseThatItRevoked(t *testing.T) {
	o, dir := onCall{admintest.Start(t), t}, t.TempDir()
	lost, err := pki.CreateAuthority(dir)
	require.NoError(t, err)
	restore := []string{"restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "lost", "--authority", dir}
	require.Contains(t, o.run(3, restore...), "revoked")
	require.NoError(t, o.Backups.NoteRevokedClients(t.Context(), lost.Fleet(), nil))
	o.run(0, restore...)
}

// A rebuilt ledger knows such a deletion from the machines alone, and has no revision for it.
func TestADeletionThatOnlyTheLedgerKnowsFreesTheName(t *testing.T) {
	bubble.Run(t, testADeletionThatOnlyTheLedgerKnowsFreesTheName)
}

func testADeletionThatOnlyTheLedgerKnowsFreesTheName(t *testing.T) {
	o, c := onCall{admintest.Start(t), t}, backup.Cluster{Name: "shop", UID: "u"}
	require.NoError(t, o.Backups.PutSegment(t.Context(), c, &backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now()}, backup.Contents{}))
	apply := []string{"apply", "--dry-run", "-f", o.file("clusters: [{name: shop}]")}
	require.Contains(t, o.run(0, apply...), "BLOCKED")
	record, err := o.Store.Put(t.Context(), ledger.Record{Cluster: fleet.NewCluster(c.UID, fleet.Spec{Name: c.Name, Members: 3})}, nil)
	require.NoError(t, err)
	require.NoError(t, o.Store.Delete(t.Context(), record))
	require.NotContains(t, o.run(0, apply...), "BLOCKED")
}

// The ledger has no note of the deletion, as after a rebuild.
func TestADeclinedClusterStaysDeclinedWithoutTheLedger(t *testing.T) {
	bubble.Run(t, testADeclinedClusterStaysDeclinedWithoutTheLedger)
}

func testADeclinedClusterStaysDeclinedWithoutTheLedger(t *testing.T) {
	o, c := onCall{admintest.Start(t), t}, backup.Cluster{Name: "shop", UID: "u"}
	require.NoError(t, o.Backups.PutSegment(t.Context(), c, &backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now()}, backup.Contents{}))
	apply := []string{"apply", "--dry-run", "-f", o.file("clusters: [{name: shop}]")}
	last := o.Store.CopyOf(ledger.Record{Cluster: fleet.Inherit(c.UID, fleet.Spec{Name: c.Name, Members: 3}, 5, fleet.LeaseBound{})})
	last.Fleet, last.Record.Deleting = "another", true
	require.NoError(t, o.Backups.PutDeletion(t.Context(), last))
	require.Contains(t, o.run(0, apply...), "BLOCKED", "another fleet has declined it")
	last.Fleet = o.Authority.Fleet()
	require.NoError(t, o.Backups.PutDeletion(t.Context(), last))
	require.NotContains(t, o.run(0, apply...), "BLOCKED")
}

// deletedAfterARestore puts in the store the last record of a cluster that another fleet's was restored into.
func (o onCall) deletedAfterARestore(seed string) fleet.Cluster {
	c := fleet.NewCluster("restored", fleet.Spec{Name: "shop", Members: 3})
	c.Generation, c.Opened, c.History, c.Deleting = 2, 2, 1e9, true
	c.Openings, c.Origin = []fleet.OpenedAt{{Generation: 2, At: time.Now()}}, fleet.Origin{Backup: &fleet.Backup{Key: seed}, MinRevision: 1e9}
	require.NoError(o.t, o.Backups.PutDeletion(o.t.Context(), fleet.RecordCopy{Fleet: o.Authority.Fleet(), Version: 9, Record: c}))
	return c
}

func TestDeletingWhatTheLastReleaseRestoredFreesNoOriginalsName(t *testing.T) {
	bubble.Run(t, testDeletingWhatTheLastReleaseRestoredFreesNoOriginalsName)
}

func testDeletingWhatTheLastReleaseRestoredFreesNoOriginalsName(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	require.NoError(t, o.Backups.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: "u"}, &backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now()}, backup.Contents{}))
	restored := o.deletedAfterARestore("shop/imported/gone")
	apply := []string{"apply", "--dry-run", "-f", o.file("clusters: [{name: shop}]")}
	require.Contains(t, o.run(0, apply...), "BLOCKED", "it was not this fleet that deleted it")
	record, err := o.Store.Put(t.Context(), ledger.Record{Cluster: fleet.NewCluster(restored.UID, restored.Spec)}, nil)
	require.NoError(t, err)
	require.NoError(t, o.Store.Delete(t.Context(), record))
	require.Contains(t, o.run(0, apply...), "BLOCKED", "that may have been a rehearsal")

	held, err := o.Store.Put(t.Context(), ledger.Record{Cluster: fleet.Inherit("u", restored.Spec, 5, fleet.LeaseBound{})}, nil)
	require.NoError(t, err)
	require.NoError(t, o.Store.Delete(t.Context(), held))
	require.NotContains(t, o.run(0, apply...), "BLOCKED")
}

func TestARehearsalUnderTheLastReleaseFreesNoNameThatWasWrittenLater(t *testing.T) {
	bubble.Run(t, testARehearsalUnderTheLastReleaseFreesNoNameThatWasWrittenLater)
}

func testARehearsalUnderTheLastReleaseFreesNoNameThatWasWrittenLater(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	rehearsed := o.deletedAfterARestore("shop/imported/gone")
	record, err := o.Store.Put(t.Context(), ledger.Record{Cluster: fleet.NewCluster(rehearsed.UID, rehearsed.Spec)}, nil)
	require.NoError(t, err)
	require.NoError(t, o.Store.Delete(t.Context(), record))
	later := backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now().Add(time.Minute)}
	require.NoError(t, o.Backups.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: "u"}, &later, backup.Contents{}))
	require.Contains(t, o.run(0, "apply", "--dry-run", "-f", o.file("clusters: [{name: shop}]")), "BLOCKED")
}

func TestALostClusterThatLeftOnlyItsRecordIsNotOpenedEmpty(t *testing.T) {
	bubble.Run(t, testALostClusterThatLeftOnlyItsRecordIsNotOpenedEmpty)
}

func testALostClusterThatLeftOnlyItsRecordIsNotOpenedEmpty(t *testing.T) {
	o, lost := onCall{admintest.Start(t), t}, admintest.Healthy("shop", "a", "b", "c").Record
	require.NoError(t, o.Backups.PutRecordCopy(t.Context(), fleet.RecordCopy{Fleet: "lost", Version: 9, Record: lost}))
	apply := []string{"apply", "--dry-run", "-f", o.file("clusters: [{name: shop}]")}
	require.Contains(t, o.run(0, apply...), "BLOCKED")
	require.Contains(t, o.run(3, "restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "lost"), "delete it and apply it again")
	held, err := o.Store.Get(t.Context(), "shop")
	require.NoError(t, err)
	require.NoError(t, o.Store.Delete(t.Context(), held))
	require.NotContains(t, o.run(0, apply...), "BLOCKED")
}

func TestALostFleetsAuthorityLeavesNoNewFieldInTheLedger(t *testing.T) {
	bubble.Run(t, testALostFleetsAuthorityLeavesNoNewFieldInTheLedger)
}

func testALostFleetsAuthorityLeavesNoNewFieldInTheLedger(t *testing.T) {
	o, dir := onCall{admintest.Start(t), t}, t.TempDir()
	lost, err := pki.CreateAuthority(dir)
	require.NoError(t, err)
	require.NoError(t, o.Backups.NoteRevokedClients(t.Context(), lost.Fleet(), nil))
	o.run(0, "restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "lost", "--authority", dir)
	settings, err := o.Store.Settings(t.Context())
	require.NoError(t, err)
	require.Equal(t, fleet.Settings{Version: fleet.NewestVersion}, settings)
}

func TestARestoreSaysIfTheStoreLacksTheSettings(t *testing.T) {
	bubble.Run(t, testARestoreSaysIfTheStoreLacksTheSettings)
}

func testARestoreSaysIfTheStoreLacksTheSettings(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	require.NoError(t, o.Backups.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: "u"}, &backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now()}, backup.Contents{}))
	o.Find(message.Assessment{Summary: message.Summary{Name: "shop"}, Record: fleet.Inherit("u", fleet.Spec{Name: "shop", Members: 3}, 5, fleet.LeaseBound{})})
	require.Contains(t, o.run(3, "restore", "--all", "--latest", "--accept-data-loss", "--confirm-stopped", "--reason", "lost"), "DEFAULT SETTINGS")
}
