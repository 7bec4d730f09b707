package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// revokeAlone cuts no tenant off unasked. An admin may have kept a copy of each certificate that they handed out, so it does
// not report success while any of those works.
func (s *Server) revokeAlone(ctx context.Context, id pki.Identity) ([]string, error) {
	cut, err := s.revoke(ctx, id, false)
	if err == nil && cut.Any() && !pki.Revoked(cut.Revoked).Has(pki.FetchedBy(s.Authority.Fleet(), id.Name).String()) {
		err = fleet.Refuse(fleet.Unsealed, "%s is revoked, but the clients' certificates that they fetched still work. Give those clients new ones from `requorum env`, "+
			"and then end the old ones with `requorum revoke %[1]s --with-clients`. They are for %s", id, cut.Whose())
	}
	return cut.Revoked, err
}

func (s *Server) revokeWithClients(ctx context.Context, admin string) (api.CutOff, error) {
	return s.revoke(ctx, pki.Identity{Role: pki.Admin, Name: admin}, true)
}

func (s *Server) revoke(ctx context.Context, id pki.Identity, withClients bool) (cut api.CutOff, _ error) {
	const maxNameBytes = 256
	revoked, also := []string{id.String()}, ""
	switch {
	case id.Name == "" || len(id.Name) > maxNameBytes || strings.Contains(id.Name, "\n") ||
		!id.Role.Among(pki.Admin, pki.Viewer, pki.Platform, pki.Key):
		return cut, fleet.Refuse(fleet.Invalid, "name admin/NAME, provisioner/NAME, viewer/NAME, or platform/NAME for a gateway, or give a client's --certificate. A machine is revoked by `requorum machines remove`")
	case pki.Revoked(revoked).Has(rpc.Caller(ctx).String()):
		return cut, fleet.Refuse(fleet.Invalid, "you are %s, and might leave the fleet with no admin: have another revoke you", id)
	case id.Role == pki.Admin:
		for _, role := range []pki.Role{pki.Joining, pki.Viewer} { // their tokens, and the second certificate that a fleet's founder gets
			revoked = append(revoked, pki.Identity{Role: role, Name: id.Name}.String())
		}
		clusters, whole, err := s.Store.FetchedBy(ctx, id.Name, s.Authority.Life)
		if err != nil {
			return cut, err
		}
		if cut.Clusters, cut.Partial = clusters, !whole; withClients || !cut.Any() { // they may be fetching one just now
			revoked = append(revoked, pki.FetchedBy(s.Authority.Fleet(), id.Name).String())
		}
		if withClients {
			also = ", and the clients' certificates that they fetched"
		}
	}
	if trust := s.Authority.Trust(); trust.Rotation > 0 && id == trust.Retirement() {
		if also = ", and so retired the old authority"; trust.Stage < pki.Leaving {
			return cut, fleet.Refuse(fleet.Invalid, "%s is the old authority, which the fleet's parts still use: run `requorum authority retire`", id)
		}
	}
	slog.Warn("asked to revoke", "identity", id, "by", rpc.Caller(ctx))
	settings, err := s.updateSettings(doing(ctx, "revoked %s%s", id, also), func(s *fleet.Settings) (bool, error) {
		before := len(s.Revoked)
		s.Revoked = pki.Revoked(s.Revoked).With(revoked)
		return len(s.Revoked) > before, nil
	})
	if err != nil {
		return cut, err
	}
	cut.Revoked = settings.Revoked
	untold := s.tellMachines(ctx, id, revoked, settings.Revoked)
	if id.Role == pki.Admin {
		brief, cancel := context.WithTimeout(ctx, listingFlushTimeout)
		defer cancel()
		if err := s.Store.ShareRevokedAdmins(brief, revoked); err != nil { // each operator's round tries again
			slog.Warn("the backup store has yet to hear of a revocation", "identity", id, "error", err)
		}
	}
	if id.Role == pki.Key || withClients {
		brief, cancel := context.WithTimeout(ctx, flushTimeout)
		defer cancel()
		if err := s.Backups.NoteRevokedClients(brief, s.Authority.Fleet(), settings.Revoked); err != nil && untold == nil {
			untold = fleet.Refuse(fleet.OutOfReach, "the fleet refuses %s, but the backup store has not saved that, so the restore of a lost site could forget it: run this again when the store is back (%v)", id, err)
		}
	}
	return cut, untold
}

// tellMachines returns once as many have saved a revocation as a rebuild of the ledger needs.
func (s *Server) tellMachines(ctx context.Context, id pki.Identity, fresh, revoked pki.Revoked) error {
	const patience, again = 30 * time.Second, time.Second // within a command's time, and long enough for a lease to bring it
	for deadline := time.Now().Add(patience); ; time.Sleep(again) {
		machines, err := s.Scheduler.Machines(ctx)
		var saved atomic.Int64
		var unheard sync.Map
		var telling sync.WaitGroup
		for _, m := range machines {
			telling.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, agentPatience)
				defer cancel()
				_, _ = api.TellRevoked.Call(ctx, s.Agents, m.Agent, revoked) // only what it has on its disk counts
				if held, _ := api.ListRevoked.Call(ctx, s.Agents, m.Agent, rpc.None{}); !slices.ContainsFunc(fresh, func(one string) bool { return !held.Has(one) }) {
					saved.Add(1)
				} else {
					unheard.Store(m.ID, true)
				}
			})
		}
		telling.Wait()
		s.tellMembers(ctx, &unheard, revoked)
		if err == nil && int(saved.Load()) >= min(restate.Witnesses, len(machines)) {
			return nil
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return fleet.Refuse(fleet.OutOfReach, "the operators refuse %s, but only %d machines have saved that, so a rebuild of the ledger could forget it: run this again when more are back", id, saved.Load())
		}
	}
}

// tellMembers is for those on machines whose agents may be dead. Such a member goes on serving, by its voters' leases.
func (s *Server) tellMembers(ctx context.Context, machines *sync.Map, revoked pki.Revoked) {
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	var telling sync.WaitGroup
	for r := range s.Store.Each {
		for _, m := range r.Members {
			if _, unheard := machines.Load(m.Machine); unheard && m.Address.Control != "" {
				telling.Go(func() { _, _ = api.PushRevoked.Call(ctx, s.Members, m.Address.Control, revoked) })
			}
		}
	}
	telling.Wait()
}

// checkKey refuses to certify a key that was revoked, so that its holder makes another.
func (s *Server) checkKey(ctx context.Context, publicKey []byte) error {
	if err := s.Store.Sync(ctx); err != nil {
		return err
	}
	if key := pki.KeyOf(publicKey).String(); s.Credentials.Revoked().Has(key) {
		return fleet.Refuse(fleet.Sealed, "%s was revoked", key)
	}
	return nil
}

// grantsNothing has the calls that a person can make before the operator knows who was revoked. They find an operator, or keep a
// certificate from running out, so that a lost ledger can still be brought back.
var grantsNothing = []string{api.Ping.Path, api.ExchangeMoves.Path, api.SignCertificate.Path, "/metrics"}

// Guard has an operator with a new disk read the ledger, and so who was revoked, before it does anything for a person. Any
// operator confirms its list before it does more for one than a viewer may ask, since it may have missed a revocation.
func (d Deps) Guard(next http.Handler) http.Handler {
	vetted := rpc.Vetted(d.Callers.noting(d.Callers.sighting(d.Credentials, next)), func(r *http.Request) error {
		switch cert := r.TLS.PeerCertificates[0]; {
		case !givesOrders(cert):
			return nil
		case r.URL.Path == api.ClaimStore.Path:
			return d.Store.ConfirmUnrevokedSomehow(r.Context(), cert)
		default:
			return d.Store.ConfirmUnrevoked(r.Context(), cert)
		}
	})
	return rpc.Guarded(vetted, func(r *http.Request) error {
		if cert := r.TLS.PeerCertificates[0]; givesOrders(cert) && !slices.Contains(grantsNothing, r.URL.Path) && !d.Credentials.KnowsRevoked() {
			return cmp.Or(d.Store.Sync(r.Context()), d.Credentials.Revoked().Check(cert))
		}
		return nil
	})
}

func givesOrders(cert *x509.Certificate) bool {
	caller, _ := pki.IdentityOf(cert) // each method refuses a bad one
	return caller.Role.Among(pki.Admin, pki.Provisioner, pki.Joining)
}
