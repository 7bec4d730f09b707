package admin_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin"
	"requorum/internal/control/admin/admintest"
	"requorum/internal/control/ledger"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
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
	bubble.Parallel(t, testRevokeReturnsOnlyOnceMachinesHaveSavedIt)
}

func testRevokeReturnsOnlyOnceMachinesHaveSavedIt(t *testing.T) {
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
	bubble.Parallel(t, testARevocationIgnoresLetterCase)
}

func testARevocationIgnoresLetterCase(t *testing.T) {
	bed := admintest.Start(t)
	keepRevocations(bed)
	give(t, bed, api.Revoke, pki.Identity{Role: pki.Admin, Name: "kim.lee"})
	require.NoError(t, bed.Store.Sync(t.Context()))
	_, err := api.Ping.Call(t.Context(), rpc.NewClient(bed.Credentials(pki.Admin, "Kim.Lee"), pki.Operator), bed.Address, rpc.None{})
	require.ErrorContains(t, err, "was revoked")
}

func TestAnOrderThatIsUnderWayEndsWithItsGiversRevocation(t *testing.T) {
	bubble.Parallel(t, testAnOrderThatIsUnderWayEndsWithItsGiversRevocation)
}

func testAnOrderThatIsUnderWayEndsWithItsGiversRevocation(t *testing.T) {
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
	bubble.Parallel(t, testRevokeSaysIfTheStoreHasNotSavedAClientsKey)
}

func testRevokeSaysIfTheStoreHasNotSavedAClientsKey(t *testing.T) {
	bed := admintest.Start(t)
	keepRevocations(bed)
	require.NoError(t, os.Remove(filepath.Join(bed.BackupDir, "requorum-store.txt")))
	require.ErrorContains(t, order(t, bed, api.Revoke, pki.KeyOf([]byte("leaked")))(), "the backup store has not saved")
	require.NoError(t, bed.Backups.Mark(t.Context()))
	give(t, bed, api.Revoke, pki.KeyOf([]byte("leaked")))
}

func TestAnOperatorThatIsCutOffGivesNoAccessAndTakesNoOrder(t *testing.T) {
	bubble.Parallel(t, testAnOperatorThatIsCutOffGivesNoAccessAndTakesNoOrder)
}

func testAnOperatorThatIsCutOffGivesNoAccessAndTakesNoOrder(t *testing.T) {
	bed := admintest.Start(t)
	// On a host of its own, no other test's socket takes the ledger's port while that is free.
	host := fmt.Sprintf("127.%d.%d.%d", 200+rand.N(50), rand.N(256), 1+rand.N(254))
	listen := func(host string) net.Listener {
		l, err := kernel.Listen(host + ":0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	creds, own := bed.Credentials(pki.Operator, "op0"), listen(host)
	require.NoError(t, creds.Revoke(nil), "its list is from before it was cut off")
	config := ledger.Config{Dir: filepath.Join(t.TempDir(), "ledger"), Credentials: creds, Peers: map[fleet.OperatorID]string{}}
	for name, l := range map[fleet.OperatorID]net.Listener{"op0": own, "op1": listen(host), "op2": listen(host)} { // the others never answer
		config.Peers[name] = fmt.Sprint(host, ":", l.Addr().(*net.TCPAddr).Port-1)
	}
	require.NoError(t, ledger.Create(config.Dir, "op0", config.Peers))
	require.NoError(t, own.Close())
	store, err := ledger.Start(t.Context(), config)
	require.NoError(t, err)
	defer store.Close()

	mux, l := http.NewServeMux(), listen("127.0.0.1")
	api.ClaimStore.Handle(mux, func(context.Context, string) (none rpc.None, _ error) { return none, nil })
	hosts.IssueToken.Handle(mux, func(context.Context, hosts.TokenRequest) (none hosts.Token, _ error) { return none, nil })
	hosts.Enrol.Handle(mux, func(context.Context, hosts.Enrolment) (none hosts.Enrolled, _ error) { return none, nil })
	hosts.GetOperatorPart.Handle(mux, func(context.Context, rpc.None) (none hosts.Part, _ error) { return none, nil })
	api.GetStatus.Handle(mux, func(context.Context, api.StatusRequest) (none api.Status, _ error) { return none, nil })
	guarded := admin.Deps{Store: store, Credentials: creds, Callers: new(admin.Callers)}.Guard(mux)
	go func() { _ = rpc.Serve(t.Context(), l, creds, guarded) }() // a failure fails every call

	eve, token, at := rpc.NewClient(bed.Credentials(pki.Admin, "eve"), pki.Operator), rpc.NewClient(bed.Credentials(pki.Joining, "eve"), pki.Operator), l.Addr().String()
	outcomes := make(chan error, 3)
	go func() { _, err := api.ClaimStore.Call(t.Context(), eve, at, "mine"); outcomes <- err }()
	go func() { _, err := hosts.IssueToken.Call(t.Context(), eve, at, hosts.TokenRequest{}); outcomes <- err }()
	go func() {
		_, err := hosts.Enrol.Call(t.Context(), token, at, hosts.Enrolment{Gateway: "hers"})
		outcomes <- err
	}()
	for range cap(outcomes) {
		require.ErrorContains(t, <-outcomes, "can't tell who has been revoked")
	}
	_, err = api.GetStatus.Call(t.Context(), eve, at, api.StatusRequest{})
	require.NoError(t, err)
	_, err = hosts.GetOperatorPart.Call(t.Context(), eve, at, rpc.None{})
	require.NoError(t, err, "lost operators are replaced by it")
}

func TestAMemberWhoseAgentIsDeadIsToldOfARevocation(t *testing.T) {
	bubble.Parallel(t, testAMemberWhoseAgentIsDeadIsToldOfARevocation)
}

func testAMemberWhoseAgentIsDeadIsToldOfARevocation(t *testing.T) {
	bed := admintest.Start(t)
	full, _ := keepRevocations(bed)
	full.Store(true) // which is as good as dead, until the member has heard
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	leaked, mux, creds := pki.KeyOf([]byte("leaked")), http.NewServeMux(), bed.Credentials(pki.Member, "shop/uid-shop")
	api.PushRevoked.Handle(mux, func(_ context.Context, revoked pki.Revoked) (none rpc.None, _ error) {
		full.Store(!revoked.Has(leaked.String()))
		return none, nil
	})
	go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }() // a failure fails the order
	shop := admintest.Healthy("shop", "z0r0m0")
	shop.Record.Members[0].Address.Control = l.Addr().String()
	bed.Add(shop)
	give(t, bed, api.Revoke, leaked)
}
