package ledger

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// onlyMachines is a scheduler of machines with no volume.
type onlyMachines struct {
	noVolumes
	all []scheduling.Machine
}

func (s onlyMachines) Machines(context.Context) ([]scheduling.Machine, error) { return s.all, nil }

func TestARebuildWithNoDiskKeepsTheRevocationsThatMachinesHold(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	var scheduler onlyMachines
	for i, revoked := range []pki.Revoked{{"admin/eve"}, {"admin/eve", "admin/ada", "admin/ada"}, nil} {
		name, mux := fmt.Sprint("m", i), http.NewServeMux()
		api.ListRevoked.Handle(mux, func(context.Context, rpc.None) (pki.Revoked, error) { return revoked, nil })
		l, err := net.Listen("tcp", b.host+":0")
		require.NoError(t, err)
		creds := b.credentials(pki.Agent, name)
		go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }() // a failure fails the check
		scheduler.all = append(scheduler.all, scheduling.Machine{ID: fleet.MachineID(name), Agent: l.Addr().String()})
	}
	b.configs[0].Scheduler, b.configs[0].Lease = scheduler, time.Second
	b.wipe(0)
	b.start(0)
	eve := rpc.NewClient(b.credentials(pki.Admin, "eve"), pki.Operator)
	_, err := rebuild.Call(t.Context(), eve, b.stores[0].replica.peers["op0"], RebuildRequest{Reason: "mine"})
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err), "only the machines know that she was revoked")
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	_, err = remote.Rebuild(t.Context(), RebuildRequest{Reason: "its disk burned"})
	require.NoError(t, err)
	b.ready(0)
	settings, err := b.stores[0].Settings(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"admin/eve"}, settings.Revoked, "one machine alone revokes nobody")
}

func TestAnOperatorThatRestartsWithNoQuorumStillKnowsWhoWasRevoked(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	require.NoError(t, b.stores[0].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Revoked = []string{"admin/eve"} }))
	require.NoError(t, b.stores[0].Sync(t.Context()))
	b.stop(0, 1, 2)
	var err error
	b.configs[0].Credentials, err = pki.Load(b.configs[0].Credentials.Dir) // as a new process does
	require.NoError(t, err)
	b.start(0)
	eve := rpc.NewClient(b.credentials(pki.Admin, "eve"), pki.Operator)
	_, err = rebuild.Call(t.Context(), eve, b.stores[0].replica.peers["op0"], RebuildRequest{Reason: "mine", ConfirmedStopped: true})
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err), err)
}

func TestARebuiltLedgerDoesNotClaimToListAllThatAnAdminFetched(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	b.configs[0].Scheduler, b.configs[0].Lease = onlyMachines{}, time.Second
	b.wipe(0)
	b.start(0)
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	_, err := remote.Rebuild(t.Context(), RebuildRequest{Reason: "its disk burned"})
	require.NoError(t, err)
	b.ready(0)
	for life, want := range map[time.Duration]bool{pki.DefaultLife: false, 0: true} {
		_, whole, err := b.stores[0].FetchedBy(t.Context(), "eve", life)
		require.NoError(t, err)
		require.Equal(t, want, whole, life)
	}
}

func TestWithNoLedgerMostOperatorsMustSayThatAPersonIsNotRevoked(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	certOf := func(name string) *x509.Certificate {
		text, err := os.ReadFile(b.credentials(pki.Admin, name).Dir.Cert())
		require.NoError(t, err)
		cert, _, err := pki.ReadCertificate(text)
		require.NoError(t, err)
		return cert
	}
	ada, eve := certOf("ada"), certOf("eve")
	b.configs[0].Credentials.TurnAway(nil)
	b.configs[1].Credentials.TurnAway(pki.Revoked{"admin/eve"}) // which no ledger tells op0
	b.start(0)
	require.ErrorContains(t, b.stores[0].askOthers(t.Context(), ada), "only 1 of the 3")
	b.start(1)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, b.stores[0].askOthers(t.Context(), ada))
		require.Equal(c, fleet.Denied, fleet.ReasonOf(b.stores[0].askOthers(t.Context(), eve)))
	}, 2*time.Minute, 50*time.Millisecond)
}

func TestAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	b.configs[0].Scheduler, b.configs[0].Lease = onlyMachines{}, time.Second
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	b.stop(0)
	require.EventuallyWithT(t, func(c *assert.CollectT) { // the leader may have been op0
		require.NoError(c, b.stores[1].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Revoked = []string{"admin/eve"} }))
	}, 2*time.Minute, 50*time.Millisecond)
	b.stop(1, 2)
	b.start(0)
	eve := Remote{rpc.NewClient(b.credentials(pki.Admin, "eve"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	var result error
	require.EventuallyWithT(t, func(c *assert.CollectT) { // op0 may be slow to answer
		_, err := eve.Rebuild(t.Context(), RebuildRequest{Reason: "mine", ConfirmedStopped: true})
		if fleet.ReasonOf(err) != fleet.Denied {
			require.NoError(c, err)
			result = errors.New("a revoked admin rebuilt the ledger")
		}
	}, 2*time.Minute, 50*time.Millisecond)
	known.Bug{Name: "a revoked admin rebuilds where nobody has heard", Symptom: "rebuilt the ledger"}.Always(t, result)
}
