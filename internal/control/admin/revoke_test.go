package admin_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// keepRevocations has the bed's machines save what they are told, unless full is set. It counts the readings of their lists.
func keepRevocations(bed *admintest.Bed) (full *atomic.Bool, read *atomic.Int64) {
	full, read = new(atomic.Bool), new(atomic.Int64)
	var saved atomic.Pointer[pki.Revoked]
	saved.Store(new(pki.Revoked))
	mux := http.NewServeMux()
	api.TellRevoked.Handle(mux, func(_ context.Context, revoked pki.Revoked) (none rpc.None, _ error) {
		if !full.Load() {
			saved.Store(&revoked)
		}
		return none, nil
	})
	api.ListRevoked.Handle(mux, func(context.Context, rpc.None) (pki.Revoked, error) {
		read.Add(1)
		return *saved.Load(), nil
	})
	bed.ServeAgents(mux)
	return full, read
}

func TestRevokeReturnsOnlyOnceMachinesHaveSavedIt(t *testing.T) {
	t.Parallel()
	bed := admintest.Start(t)
	full, read := keepRevocations(bed)
	full.Store(true)
	done, client := make(chan error, 1), rpc.NewClient(bed.Credentials(pki.Admin, "sam"), pki.Operator)
	go func() {
		_, err := api.Revoke.Call(t.Context(), client, bed.Address, pki.Identity{Role: pki.Admin, Name: "eve"})
		done <- err
	}()
	machines := int64(len(admintest.Machines(2, 2)))
	require.Eventually(t, func() bool { return read.Load() > machines || len(done) > 0 }, time.Minute, 10*time.Millisecond)
	require.Empty(t, done)
	full.Store(false)
	require.NoError(t, <-done)
}

func TestARevocationIgnoresLetterCase(t *testing.T) {
	t.Parallel()
	bed := admintest.Start(t)
	keepRevocations(bed)
	give(t, bed, api.Revoke, pki.Identity{Role: pki.Admin, Name: "kim.lee"})
	require.NoError(t, bed.Store.Sync(t.Context()))
	_, err := api.Ping.Call(t.Context(), rpc.NewClient(bed.Credentials(pki.Admin, "Kim.Lee"), pki.Operator), bed.Address, rpc.None{})
	require.ErrorContains(t, err, "was revoked")
}

func TestAnOrderThatIsUnderWayEndsWithItsGiversRevocation(t *testing.T) {
	t.Parallel()
	bed := admintest.Start(t)
	keepRevocations(bed)
	bed.Add(admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0"))
	slowly := rpc.New[rpc.None, rpc.None]("delete-slowly", pki.Provisioner)
	arrived, revoked, outcome := make(chan struct{}), make(chan struct{}), make(chan error, 2)
	slowly.Handle(bed.Mux, func(ctx context.Context, none rpc.None) (rpc.None, error) {
		ctx = context.WithoutCancel(ctx) // as if it had yet to see its connection close
		close(arrived)
		<-revoked
		ticket, err := bed.Store.Ticket(ctx)
		if err == nil {
			_, err = bed.Store.Carry(ctx, fleet.Order{Ticket: ticket}, "billing", func(c *fleet.Cluster) (bool, error) {
				c.Deleting = true
				return true, nil
			})
		}
		outcome <- err
		_, err = bed.Store.UpdateAdoption(ctx, "shop", fleet.Event{}, func(r *adoption.Record) error { r.Ordered = ticket; return nil })
		outcome <- err
		return none, nil
	})
	reply, client := make(chan error, 1), rpc.NewClient(bed.Credentials(pki.Provisioner, "portal"), pki.Operator)
	go func() {
		_, err := slowly.Call(t.Context(), client, bed.Address, rpc.None{})
		reply <- err
	}()
	<-arrived
	give(t, bed, api.Revoke, pki.Identity{Role: pki.Provisioner, Name: "portal"})
	require.NoError(t, bed.Store.Sync(t.Context()))
	close(revoked)
	require.Equal(t, fleet.Denied, fleet.ReasonOf(<-outcome))
	require.Equal(t, fleet.Denied, fleet.ReasonOf(<-outcome), "an order about an adoption")
	require.Error(t, <-reply, "its connection was closed")
	require.False(t, bed.Record("billing").Deleting)
}

func TestRevokeSaysIfTheStoreHasNotSavedAClientsKey(t *testing.T) {
	t.Parallel()
	bed := admintest.Start(t)
	keepRevocations(bed)
	require.NoError(t, os.Remove(filepath.Join(bed.BackupDir, "requorum-store.txt")))
	require.ErrorContains(t, order(t, bed, api.Revoke, pki.KeyOf([]byte("leaked")))(), "the backup store has not saved")
	require.NoError(t, bed.Backups.Mark(t.Context()))
	give(t, bed, api.Revoke, pki.KeyOf([]byte("leaked")))
}
