package access_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func listen(t *testing.T) net.Listener {
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// operator answers pings, and whatever mount adds.
func operator(t *testing.T, bed *admintest.Bed, mount func(*http.ServeMux)) string {
	l, mux, creds := listen(t), http.NewServeMux(), bed.Credentials(pki.Operator, "op1")
	api.Ping.Handle(mux, func(context.Context, rpc.None) (pki.Trust, error) { return pki.Trust{}, nil })
	api.DrawTicket.Handle(mux, func(context.Context, rpc.None) (fleet.Ticket, error) { return 1, nil })
	mount(mux)
	go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }()
	return l.Addr().String()
}

func clientOf(t *testing.T, bed *admintest.Bed, operators ...string) *access.Client {
	dir := t.TempDir()
	require.NoError(t, access.Write(dir, operators, bed.Authority, "sam"))
	client, err := access.Open(dir)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestSilentOperatorsAreSkipped(t *testing.T) {
	bubble.Run(t, testSilentOperatorsAreSkipped)
}

func testSilentOperatorsAreSkipped(t *testing.T) {
	bed := admintest.Start(t)
	view, err := clientOf(t, bed, listen(t).Addr().String(), listen(t).Addr().String(), bed.Address).Overview(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, "op0", view.Operator)
}

func TestASteadyClientStaysWithOneOperatorWhileItAnswers(t *testing.T) {
	bubble.Run(t, testASteadyClientStaysWithOneOperatorWhileItAnswers)
}

func testASteadyClientStaysWithOneOperatorWhileItAnswers(t *testing.T) {
	bed := admintest.Start(t)
	var failing atomic.Value
	named := func(id fleet.OperatorID) string {
		return operator(t, bed, func(mux *http.ServeMux) {
			api.GetOverview.Handle(mux, func(context.Context, rpc.None) (api.Overview, error) {
				if failing.Load() == id {
					return api.Overview{}, errors.New("no ledger")
				}
				return api.Overview{Operator: id}, nil
			})
		})
	}
	client := clientOf(t, bed, named("a"), named("b"))
	client.Steady()
	ask := func() fleet.OperatorID {
		view, err := client.Overview(t.Context())
		require.NoError(t, err)
		return view.Operator
	}
	last, changes := ask(), 0
	for range 100 {
		if now := ask(); now != last {
			last, changes = now, changes+1
		}
	}
	require.Less(t, changes, 5) // on a busy machine a ping can outlast its head start
	failing.Store(last)
	require.NotEqual(t, last, ask())
}

func TestWhatTheFirstOperatorDoesDecidesWhetherASecondIsAsked(t *testing.T) {
	bed := admintest.Start(t)
	for name, c := range map[string]struct {
		first  func(context.Context) error
		calls  int32
		reason fleet.Reason
	}{
		"hangs":   {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 2, ""},
		"fails":   {func(context.Context) error { return errors.New("no ledger") }, 2, ""},
		"refuses": {func(context.Context) error { return fleet.Refuse(fleet.Mismatch, "no") }, 1, fleet.Mismatch},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			var calls atomic.Int32
			mount := func(mux *http.ServeMux) {
				api.Prioritize.Handle(mux, func(ctx context.Context, _ api.PriorityRequest) (rpc.None, error) {
					if calls.Add(1) == 1 {
						return rpc.None{}, c.first(ctx)
					}
					return rpc.None{}, nil
				})
			}
			client := clientOf(t, bed, operator(t, bed, mount), operator(t, bed, mount))
			_, err := access.Change(t.Context(), client, api.Prioritize, api.PriorityRequest{})
			require.Equal(t, c.reason, fleet.ReasonOf(err))
			require.Equal(t, c.reason == "", err == nil, err)
			require.Equal(t, c.calls, calls.Load())
		}))
	}
}

func TestAnotherFleetsOperatorIsNotTakenForADeadOne(t *testing.T) {
	bubble.Run(t, testAnotherFleetsOperatorIsNotTakenForADeadOne)
}

func testAnotherFleetsOperatorIsNotTakenForADeadOne(t *testing.T) {
	bed, other, closed := admintest.Start(t), admintest.Start(t), listen(t)
	_, err := clientOf(t, bed, other.Address).Overview(t.Context())
	require.ErrorContains(t, err, "don't accept each other")
	require.NotErrorIs(t, err, access.ErrNoOperator)

	require.NoError(t, closed.Close())
	_, err = clientOf(t, bed, closed.Addr().String()).Overview(t.Context())
	require.ErrorIs(t, err, access.ErrNoOperator)
}

func TestConcurrentCallsLeaveOneTenantKey(t *testing.T) {
	bubble.Run(t, testConcurrentCallsLeaveOneTenantKey)
}

func testConcurrentCallsLeaveOneTenantKey(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing"))
	client := clientOf(t, bed, bed.Address)
	var group errgroup.Group
	for range 16 {
		group.Go(func() error {
			tenant, err := client.Tenant(t.Context(), "billing")
			if err == nil {
				_, err = tenant.TLS()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())

	tenant, err := client.Tenant(t.Context(), "billing")
	require.NoError(t, err)
	creds, err := pki.Load(pki.Dir(filepath.Dir(tenant.Cert)))
	require.NoError(t, err)
	require.Equal(t, pki.TenantOf("billing", bed.Record("billing").UID), creds.Identity)

	_, err = client.Tenant(t.Context(), "../admin")
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(err))
	_, err = client.Tenant(t.Context(), "typo")
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
	require.NoDirExists(t, filepath.Join(filepath.Dir(tenant.Cert), "..", "typo"))
}

func TestOnlyAnOldCertificateIsRenewed(t *testing.T) {
	bubble.Run(t, testOnlyAnOldCertificateIsRenewed)
}

func testOnlyAnOldCertificateIsRenewed(t *testing.T) {
	bed := admintest.Start(t)
	var signed atomic.Int32
	fresh := *bed.Authority
	address := operator(t, bed, func(mux *http.ServeMux) {
		api.SignCertificate.Handle(mux, func(ctx context.Context, req api.SignRequest) (pki.Signed, error) {
			signed.Add(1)
			return fresh.Sign(req.PublicKey, rpc.Caller(ctx))
		})
	})
	require.NoError(t, access.Write(bed.Dir, []string{address}, bed.Authority, "sam"))
	client, err := access.Open(bed.Dir)
	require.NoError(t, err)
	_, err = access.Read(t.Context(), client, api.Ping, rpc.None{})
	require.NoError(t, err)
	// The open connection carries on, so the certificate can be made due without racing its expiry.
	bed.Authority.Life = 0
	require.NoError(t, access.Write(bed.Dir, []string{address}, bed.Authority, "sam"))
	require.NoError(t, client.Renew(t.Context()))
	require.NoError(t, client.Renew(t.Context()))
	require.EqualValues(t, 1, signed.Load())

	dir := pki.Dir(filepath.Join(bed.Dir, "access", "admin"))
	pair, err := tls.LoadX509KeyPair(dir.Cert(), dir.Key())
	require.NoError(t, err)
	require.Greater(t, time.Until(pair.Leaf.NotAfter), pki.DefaultLife/2)
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "access"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "access", "operators.json"), []byte(`{"version":2}`), 0o600))
	_, err := access.Open(dir)
	require.ErrorContains(t, err, "has format 2")
}
