package ledger

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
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
	bubble.Parallel(t, testARebuildWithNoDiskKeepsTheRevocationsThatMachinesHold)
}

func testARebuildWithNoDiskKeepsTheRevocationsThatMachinesHold(t *testing.T) {
	b := newBed(t, 1)
	var scheduler onlyMachines
	for i, revoked := range []pki.Revoked{{"admin/eve"}, {"admin/eve", "admin/ada", "admin/ada"}, nil} {
		name, mux := fmt.Sprint("m", i), http.NewServeMux()
		api.ListRevoked.Handle(mux, func(context.Context, rpc.None) (pki.Revoked, error) { return revoked, nil })
		l, err := kernel.Listen(b.host + ":0")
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
	bubble.Parallel(t, testAnOperatorThatRestartsWithNoQuorumStillKnowsWhoWasRevoked)
}

func testAnOperatorThatRestartsWithNoQuorumStillKnowsWhoWasRevoked(t *testing.T) {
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
	bubble.Parallel(t, testARebuiltLedgerDoesNotClaimToListAllThatAnAdminFetched)
}

func testARebuiltLedgerDoesNotClaimToListAllThatAnAdminFetched(t *testing.T) {
	b := newBed(t, 1)
	b.configs[0].Scheduler, b.configs[0].Lease = onlyMachines{}, time.Second
	b.wipe(0)
	b.start(0)
	require.Nil(t, b.rebuildAs("ada"))
	b.ready(0)
	for life, want := range map[time.Duration]bool{pki.DefaultLife: false, 0: true} {
		var whole bool
		require.EventuallyWithT(t, func(c *assert.CollectT) { // a read can time out, but its answer is judged once
			var err error
			_, whole, err = b.stores[0].FetchedBy(t.Context(), "eve", life)
			require.NoError(c, err)
		}, patience, 10*time.Millisecond)
		require.Equal(t, want, whole, life)
	}
}

func TestWithNoLedgerMostOperatorsMustSayThatAPersonIsNotRevoked(t *testing.T) {
	bubble.Parallel(t, testWithNoLedgerMostOperatorsMustSayThatAPersonIsNotRevoked)
}

func testWithNoLedgerMostOperatorsMustSayThatAPersonIsNotRevoked(t *testing.T) {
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

// missedRevocation leaves op0 running alone, with a backup store. Only the others' disks know that eve was revoked.
func missedRevocation(t *testing.T, tellStore bool) (_ *bed, store string) {
	backups, store := markedStore(t)
	b := newBed(t, 3)
	for i := range b.configs {
		b.configs[i].Backups, b.configs[i].Authority = backups, b.authority
	}
	b.configs[0].Scheduler, b.configs[0].Lease = onlyMachines{}, time.Second
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	b.stop(0)
	revoked := pki.Revoked{"admin/Eve"}
	require.EventuallyWithT(t, func(c *assert.CollectT) { // the leader may have been op0
		require.NoError(c, b.stores[1].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Revoked = revoked }))
	}, 2*time.Minute, 50*time.Millisecond)
	if tellStore {
		require.NoError(t, b.stores[1].ShareRevokedAdmins(t.Context(), revoked))
	}
	b.stop(1, 2)
	b.start(0)
	return b, store
}

// rebuildAs returns op0's refusal, if any. It asks again if a call fails, as on a starved host.
func (b *bed) rebuildAs(admin string) (refusal *fleet.Refusal) {
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, admin), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	require.EventuallyWithT(b.t, func(c *assert.CollectT) {
		if _, err := remote.Rebuild(b.t.Context(), RebuildRequest{Reason: "the others are gone", ConfirmedStopped: true}); !errors.As(err, &refusal) {
			require.NoError(c, err)
		}
	}, 3*time.Minute, 50*time.Millisecond)
	return refusal
}

func TestARevokedAdminCannotEndTheLedgerAtAnOperatorThatIsCutOff(t *testing.T) {
	bubble.Parallel(t, testARevokedAdminCannotEndTheLedgerAtAnOperatorThatIsCutOff)
}

func testARevokedAdminCannotEndTheLedgerAtAnOperatorThatIsCutOff(t *testing.T) {
	b, store := missedRevocation(t, true)
	refusal := b.rebuildAs("eve")
	require.True(t, refusal != nil && refusal.Reason == fleet.Denied, refusal)

	own := filepath.Join(store, "~operators")
	require.NoError(t, os.Rename(own, own+".away"))
	require.Eventually(t, func() bool { return os.RemoveAll(own) == nil && os.WriteFile(own, nil, 0o600) == nil }, patience, time.Millisecond)
	require.ErrorContains(t, b.rebuildAs("eve"), "can't tell who has been revoked")
	require.Eventually(t, func() bool { return os.RemoveAll(own) == nil && os.Rename(own+".away", own) == nil }, patience, time.Millisecond)

	b.start(1, 2)
	b.whole()
	require.Empty(t, b.stores[0].replica.notes.get().Seal.Distrust)
}

func TestALoneOperatorIsRebuiltByAnotherAdminAndOnAnEmptyStore(t *testing.T) {
	bubble.Parallel(t, testALoneOperatorIsRebuiltByAnotherAdminAndOnAnEmptyStore)
}

func testALoneOperatorIsRebuiltByAnotherAdminAndOnAnEmptyStore(t *testing.T) {
	b, _ := missedRevocation(t, true)
	require.Nil(t, b.rebuildAs("ada"))

	b.stop(0)
	b.wipe(0)
	var err error
	b.configs[0].Backups, err = backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	b.start(0)
	require.Nil(t, b.rebuildAs("ada"))
}

// The store was down at the revocation, and has yet to hear of it.
func TestAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation(t *testing.T) {
	bubble.Parallel(t, testAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation)
}

func testAnAdminCannotRebuildWhereNobodyHasHeardOfTheirRevocation(t *testing.T) {
	b, _ := missedRevocation(t, false)
	result := errors.New("a revoked admin rebuilt the ledger")
	if refusal := b.rebuildAs("eve"); refusal != nil {
		require.Equal(t, fleet.Denied, refusal.Reason, refusal)
		result = nil
	}
	known.Bug{Name: "a revoked admin rebuilds where nobody has heard", Symptom: "rebuilt the ledger"}.Always(t, result)
}
