package admin_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// No operator's round runs here, so only the call itself can tell the store.
func TestADeletionIsInTheStoreWhenItReturns(t *testing.T) {
	bubble.Run(t, testADeletionIsInTheStoreWhenItReturns)
}

func testADeletionIsInTheStoreWhenItReturns(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	record, err := bed.Store.Get(t.Context(), "billing")
	require.NoError(t, err)
	require.NoError(t, bed.Backups.PutRecordCopy(t.Context(), bed.Store.CopyOf(record)))
	give(t, bed, api.Delete, api.DeleteRequest{Cluster: "billing", UID: record.UID, NoLastWrites: true})
	holdings, err := bed.Backups.Holdings(t.Context(), "billing")
	require.NoError(t, err)
	require.Len(t, holdings, 1)
	require.True(t, holdings[0].Deleting, "a rebuild would not know")
}

func TestADeletionThatIsRepeatedAfterARebuildOwesItsLastWrites(t *testing.T) {
	bubble.Run(t, testADeletionThatIsRepeatedAfterARebuildOwesItsLastWrites)
}

func testADeletionThatIsRepeatedAfterARebuildOwesItsLastWrites(t *testing.T) {
	bed := admintest.Start(t)
	for name, test := range map[fleet.ClusterName]struct {
		cause          fleet.Reason
		declined, owes bool
	}{
		"condemned":  {cause: fleet.Condemned, owes: true},
		"store-away": {cause: fleet.StoreAway, owes: true},
		"no-backup":  {cause: fleet.Condemned, declined: true},
		"behind":     {cause: fleet.Behind},
	} {
		c := admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0")
		c.Record.Hold = &fleet.Hold{Cause: test.cause}
		bed.Add(c)
		for range 2 {
			give(t, bed, api.DeleteUnbacked, api.DeleteRequest{Cluster: name, UID: bed.Record(name).UID, NoLastWrites: test.declined})
			require.Equal(t, test.owes, bed.Record(name).OwesLastWrites(), name)
		}
	}
}

func TestALateUploadOfAnEarlierSpecUndoesNoDeletion(t *testing.T) {
	bubble.Run(t, testALateUploadOfAnEarlierSpecUndoesNoDeletion)
}

func testALateUploadOfAnEarlierSpecUndoesNoDeletion(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	record, err := bed.Store.Get(t.Context(), "billing")
	require.NoError(t, err)
	earlier := bed.Store.CopyOf(record)
	require.NoError(t, bed.Backups.PutRecordCopy(t.Context(), earlier))
	give(t, bed, api.Delete, api.DeleteRequest{Cluster: "billing", UID: record.UID, NoLastWrites: true})
	require.NoError(t, bed.Backups.PutSpec(t.Context(), earlier))
	holdings, err := bed.Backups.Holdings(t.Context(), "billing")
	require.NoError(t, err)
	require.True(t, holdings[0].Deleting, "a rebuild would not know")

	notes, err := bed.Backups.DeletionNotes(t.Context(), holdings[0].Cluster)
	require.NoError(t, err)
	require.NoError(t, bed.Backups.WithdrawDeletion(t.Context(), earlier, notes))
	holdings, err = bed.Backups.Holdings(t.Context(), "billing")
	require.NoError(t, err)
	require.False(t, holdings[0].Deleting, "an override has kept it")
}

func TestABlockedClusterIsNotDeletedAheadOfItsStore(t *testing.T) {
	bubble.Run(t, testABlockedClusterIsNotDeletedAheadOfItsStore)
}

func testABlockedClusterIsNotDeletedAheadOfItsStore(t *testing.T) {
	bed := admintest.Start(t)
	bed.Server.ArchiveAll = func(context.Context, fleet.Cluster) (*fleet.PartialDeletion, error) {
		return nil, errors.New("the store is down")
	}
	bed.Add(blockedBilling())
	order := api.DeleteRequest{Cluster: "billing", UID: bed.Record("billing").UID}
	require.Equal(t, fleet.OutOfReach, reasonOf(call(t, bed, pki.Admin, api.DeleteUnbacked, order)))
	require.False(t, bed.Record("billing").Deleting)
	order.NoLastWrites = true
	give(t, bed, api.Delete, order)
	require.True(t, bed.Record("billing").Deleting)
}

func TestARepeatedDeletionOwesNothingThatTheFirstHasStored(t *testing.T) {
	bubble.Run(t, testARepeatedDeletionOwesNothingThatTheFirstHasStored)
}

func testARepeatedDeletionOwesNothingThatTheFirstHasStored(t *testing.T) {
	bed := admintest.Start(t)
	repeat := func(name fleet.ClusterName, first func(fleet.RecordCopy) error) (owes bool) {
		c := admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0")
		c.Record.Hold = &fleet.Hold{Cause: fleet.Condemned}
		bed.Add(c)
		settled := bed.Record(name)
		settled.Deleting, settled.Hold = true, nil
		require.NoError(t, first(fleet.RecordCopy{Fleet: bed.Authority.Fleet(), Version: 1, Record: settled, FleetVersion: fleet.Version02}))
		give(t, bed, api.DeleteUnbacked, api.DeleteRequest{Cluster: name, UID: settled.UID})
		return bed.Record(name).OwesLastWrites()
	}
	store := func(c fleet.RecordCopy) error { return bed.Backups.NoteLastWrites(t.Context(), c) }
	require.False(t, repeat("stored", store), "it waits for a majority of the volumes again")
	require.True(t, repeat("only-ordered", func(c fleet.RecordCopy) error { return bed.Backups.PutRecordCopy(t.Context(), c) }))
	require.True(t, repeat("another-generation", func(c fleet.RecordCopy) error {
		c.Record.Opened++
		return store(c)
	}))
	require.True(t, repeat("kept-since", func(c fleet.RecordCopy) error {
		require.NoError(t, store(c))
		notes, err := bed.Backups.DeletionNotes(t.Context(), backup.Cluster{Name: c.Record.Spec.Name, UID: c.Record.UID})
		require.NoError(t, err)
		return bed.Backups.WithdrawDeletion(t.Context(), c, notes)
	}))
	require.True(t, repeat("by-the-original", func(c fleet.RecordCopy) error {
		require.NoError(t, store(c))
		bed.Backups.WriteAs(c.Fleet, "original")
		require.NoError(t, bed.Backups.Own(t.Context()))
		bed.Backups.WriteAs(c.Fleet, "copy")
		return bed.Backups.Claim(t.Context(), "the original is gone", fleet.Version02)
	}))
}

func TestAnAbortedAdoptionsCopyIsDeletedWithoutTheStore(t *testing.T) {
	bubble.Run(t, testAnAbortedAdoptionsCopyIsDeletedWithoutTheStore)
}

func testAnAbortedAdoptionsCopyIsDeletedWithoutTheStore(t *testing.T) {
	bed := admintest.Start(t)
	bed.Server.ArchiveAll = func(context.Context, fleet.Cluster) (*fleet.PartialDeletion, error) {
		return nil, errors.New("its volumes can't be read")
	}
	bed.Add(blockedBilling())
	require.NoError(t, bed.Server.DiscardAdoptee(t.Context(), "billing", bed.Record("billing").UID))
	require.True(t, bed.Record("billing").Deleting)
}

func TestARecordWithNoDataOfItsOwnIsDeletedWithoutTheStore(t *testing.T) {
	bubble.Run(t, testARecordWithNoDataOfItsOwnIsDeletedWithoutTheStore)
}

func testARecordWithNoDataOfItsOwnIsDeletedWithoutTheStore(t *testing.T) {
	bed := admintest.Start(t)
	bed.Server.ArchiveAll = func(context.Context, fleet.Cluster) (*fleet.PartialDeletion, error) {
		return nil, errors.New("the store is down")
	}
	for name, change := range map[fleet.ClusterName]func(*fleet.Cluster){
		"inherited": func(c *fleet.Cluster) { c.Inherited = true },
		"unopened":  func(c *fleet.Cluster) { c.Opened = 0 },
		"deleting":  func(c *fleet.Cluster) { c.Deleting = true },
	} {
		c := admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0")
		c.Record.Blocked = &fleet.Block{Plan: "p"}
		change(&c.Record)
		bed.Add(c)
		give(t, bed, api.DeleteUnbacked, api.DeleteRequest{Cluster: name, UID: bed.Record(name).UID})
		require.True(t, bed.Record(name).Deleting, name)
	}
}

func TestADeletionThatMeetsTheEndOfABlockIsRefused(t *testing.T) {
	bubble.Run(t, testADeletionThatMeetsTheEndOfABlockIsRefused)
}

func testADeletionThatMeetsTheEndOfABlockIsRefused(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0"))
	order := api.DeleteRequest{Cluster: "shop", UID: bed.Record("shop").UID}
	require.Equal(t, fleet.Mismatch, reasonOf(call(t, bed, pki.Admin, api.DeleteUnbacked, order)), "it ended before the order came")

	for name, meanwhile := range map[fleet.ClusterName]func(*fleet.Cluster){
		"unblocked":     func(c *fleet.Cluster) { c.Blocked = nil },
		"blocked-again": func(c *fleet.Cluster) { c.Generation, c.Opened = c.Generation+1, c.Generation+1 },
	} {
		c := admintest.Healthy(name, "z0r0m0", "z1r0m0", "z2r0m0")
		c.Record.Blocked = &fleet.Block{Plan: "p"}
		bed := admintest.Start(t)
		bed.Server.ArchiveAll = func(ctx context.Context, _ fleet.Cluster) (*fleet.PartialDeletion, error) {
			r, err := bed.Store.Get(ctx, name)
			if err == nil {
				meanwhile(&r.Cluster)
				_, err = bed.Store.Put(ctx, r, nil)
			}
			return nil, err
		}
		bed.Add(c)
		require.Equal(t, fleet.Mismatch, reasonOf(call(t, bed, pki.Admin, api.DeleteUnbacked, api.DeleteRequest{Cluster: name, UID: c.Record.UID})), name)
		require.False(t, bed.Record(name).Deleting, name)
	}
}
