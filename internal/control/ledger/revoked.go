package ledger

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// listRevoked returns whom an operator turns away, with or without a ledger.
var listRevoked = rpc.New[rpc.None, pki.Revoked]("ledger/revoked", pki.Operator)

func (s *Store) ownRevoked(context.Context, rpc.None) (pki.Revoked, error) {
	if !s.cache.ports.KnowsRevoked() {
		return nil, errors.New("this operator has yet to read the ledger")
	}
	return s.cache.ports.Revoked(), nil
}

// ConfirmUnrevoked fails unless the ledger shows that a certificate is not revoked, which this operator may have missed.
func (s *Store) ConfirmUnrevoked(ctx context.Context, cert *x509.Certificate) error {
	if err := s.Sync(ctx); err != nil {
		return fmt.Errorf("%w, so this operator can't tell who has been revoked", err)
	}
	return s.cache.ports.Revoked().Check(cert)
}

// ConfirmUnrevokedSomehow is for an order that the ledger may be waiting for. It also takes the word of most operators and of the machines in reach.
func (s *Store) ConfirmUnrevokedSomehow(ctx context.Context, cert *x509.Certificate) error {
	const patience = 3 * time.Second // a sound ledger has answered by then
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if s.Sync(brief) == nil {
		return s.cache.ports.Revoked().Check(cert)
	}
	err := s.askOthers(ctx, cert)
	if err != nil && fleet.ReasonOf(err) != fleet.Denied { // a slow ledger, or one of a single replica, gets its full time
		if unread := s.ConfirmUnrevoked(ctx, cert); unread == nil || fleet.ReasonOf(unread) == fleet.Denied {
			return unread
		}
		return fmt.Errorf("the ledger does not answer, and %w, so this operator can't tell who has been revoked", err)
	}
	return err
}

func (s *Store) askOthers(ctx context.Context, cert *x509.Certificate) error {
	r := s.replica
	type answer struct {
		revoked pki.Revoked
		err     error
	}
	asking, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	answers := make(chan answer, len(r.peers))
	for name, address := range r.peers {
		go func() {
			var a answer
			if name == r.self {
				a.revoked, a.err = s.ownRevoked(asking, rpc.None{})
			} else {
				a.revoked, a.err = listRevoked.Call(asking, r.client, address, rpc.None{})
			}
			answers <- a
		}()
	}
	heard := 0
	for range r.peers {
		if a := <-answers; a.err == nil {
			if err := a.revoked.Check(cert); err != nil {
				return err
			}
			heard++
		}
	}
	if 2*heard <= len(r.peers) {
		return fmt.Errorf("only %d of the %d operators have a list and answer", heard, len(r.peers))
	}
	return s.askMachines(ctx, cert) // one operator may have run the ledger alone
}

func (s *Store) askMachines(ctx context.Context, cert *x509.Certificate) error {
	if s.surveyor.Scheduler == nil {
		return nil
	}
	machines, err := orchestrator.EveryMachine(ctx, s.surveyor.Scheduler)
	if err != nil {
		return fmt.Errorf("listing the fleet's machines: %w", err)
	}
	return cmp.Or(s.surveyor.Revoked(ctx, machines).Check(cert), ctx.Err())
}

// rebuildUnlessRevoked asks the machines first, since this operator may have lost its list with its disk, or missed a revocation.
func (s *Store) rebuildUnlessRevoked(ctx context.Context, req RebuildRequest) (Rebuilt, error) {
	if err := s.askMachines(ctx, rpc.CallerCertificate(ctx)); err != nil {
		return Rebuilt{}, err
	}
	return s.rebuild(ctx, req)
}

// tagsOf are the names under which the backup store may list a revoked admin, one for each key that the authority has had.
// The first is the one to write.
func (s *Store) tagsOf(identity string) (tags []string, _ error) {
	secrets, err := s.authority.Secrets("the revocation of " + strings.ToLower(identity))
	for _, secret := range secrets {
		tags = append(tags, hex.EncodeToString(secret))
	}
	return tags, err
}

// ShareRevokedAdmins tells the backup store of the admins on a list.
func (s *Store) ShareRevokedAdmins(ctx context.Context, revoked pki.Revoked) error {
	var tags []string
	for _, identity := range revoked {
		if s.authority != nil && strings.HasPrefix(identity, pki.Identity{Role: pki.Admin}.String()) {
			own, err := s.tagsOf(identity)
			if err != nil {
				return err
			}
			tags = append(tags, own[0])
		}
	}
	if len(tags) == 0 || s.surveyor.Backups == nil {
		return nil
	}
	return s.surveyor.Backups.NoteRevokedAdmins(ctx, s.surveyor.Fleet, tags)
}

// askStore is for a rebuild while most operators are absent. They may be running a sound ledger that has revoked the caller,
// and which the rebuild would end as soon as they heard of it.
func (s *Store) askStore(ctx context.Context, caller pki.Identity) error {
	if s.authority == nil || s.surveyor.Backups == nil {
		return nil
	}
	tags, err := s.tagsOf(caller.String())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	switch revoked, err := s.surveyor.Backups.HasRevokedAdmin(ctx, s.surveyor.Fleet, tags...); {
	case revoked:
		return fleet.Refuse(fleet.Denied, "%s was revoked", caller)
	case err != nil:
		return fleet.Refuse(fleet.OutOfReach, "neither most operators nor the backup store answer, so %s can't tell who has been revoked: "+
			"start the others, on empty disks if need be, or bring the store back. If that is lost for good, put an empty one in its place (%v)", s.replica.self, err)
	}
	return nil
}
