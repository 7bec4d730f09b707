package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// override records a person's decision to lose data (rule 10). It rests on a look begun after the
// request arrived, never on the block that the record notes.
func (s *Server) override(ctx context.Context, req message.OverrideRequest) (fleet.Override, error) {
	if err := req.Check(); err != nil {
		return fleet.Override{}, err
	}
	look, err := s.assessToRewind(ctx, req.Cluster)
	if err != nil {
		return fleet.Override{}, err
	}
	if look.Record.Inherited {
		return fleet.Override{}, fleet.Refuse(fleet.Mismatch, "%s takes no override: %s", req.Cluster, look.Record.Blocked.Why)
	}
	if err := s.checkClaimed(ctx); err != nil {
		return fleet.Override{}, err
	}
	if err := s.preferArchive(ctx, look); err != nil {
		return fleet.Override{}, err
	}
	var given fleet.Override
	err = s.update(doing(ctx, "gave a data-loss override: %s", req.Reason), req.Cluster, func(c *fleet.Cluster) (bool, error) {
		accept := plan.Accept
		if s.paused(*c) {
			accept = plan.AcceptInPause
		}
		changed, err := accept(c, look, req, rpc.Caller(ctx).Name, time.Now().UTC())
		if err == nil {
			given = *c.Override
		}
		return changed, err
	}, aboutSource)
	if err == nil {
		slog.Warn("data-loss override", "cluster", given.Cluster, "plan", given.Plan, "by", given.By, "reason", given.Reason)
	}
	return given, err
}

// staleBackup is older than the snapshot of a cluster that is backed up by the hour. A large one's may be a day old.
const staleBackup = 2 * time.Hour

// preferArchive refuses an override that would go back to an old snapshot, when the archive has hours more.
// A cluster that a rebuild could not prove can't be restored in place, so the override is its only way.
func (s *Server) preferArchive(ctx context.Context, look message.Assessment) error {
	if look.Block == nil || look.Block.Backup == nil || look.Record.Override != nil || look.Record.Hold != nil || time.Since(look.Block.Backup.At) < staleBackup {
		return nil
	}
	base, name := *look.Block.Backup, look.Record.Spec.Name
	if (backup.Cluster{Name: name, UID: backup.Imported}).Holds(base) {
		if began, err := s.Backups.Began(ctx, look.Record, s.Store.Certificates); began == nil {
			return err // no restore could go on from it
		}
	}
	chain, err := s.Backups.ChainFrom(ctx, backup.Cluster{Name: name, UID: look.Record.UID}, base)
	if end := chain.Reaches(); err == nil && end.Revision > base.Revision && end.Time.Sub(base.At) >= staleBackup {
		return fleet.Refuse(fleet.Behind, "that plan goes back to revision %d, and the archive has up to %d: run `requorum restore %s --to-revision %d --accept-data-loss --reason TEXT`",
			base.Revision, end.Revision, name, end.Revision)
	}
	return err
}

// listOverrides says of each override what became of it.
func (s *Server) listOverrides(ctx context.Context, _ rpc.None) ([]fleet.Override, error) {
	all, err := s.Store.OverridesWithLost(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.Store.Sync(ctx); err != nil { // so that no record is older than the list
		return nil, err
	}
	listed := slices.Clone(all)
	for i, o := range all {
		if o.Outcome == fleet.Replaced || o.Outcome == fleet.Lapsed {
			continue
		}
		record, _ := s.Store.Peek(o.Cluster)
		if record.Withdrew(o) { // by a rebuild, before the store gave the override back
			listed[i] = o.AsLapsed()
			continue
		}
		if o.Outcome == fleet.CarriedOut && !record.AwaitsOverride() || o.Cluster == ledger.OverrideOfLedger {
			listed[i].Outcome = fleet.CarriedOut
			continue
		}
		// The certificates are read after the record, so one that has just left it is not missed.
		history, err := s.history(ctx, o.Cluster)
		if err != nil && fleet.ReasonOf(err) != fleet.NotFound {
			return nil, err
		}
		listed[i] = withOutcome(o, all[i+1:], history)
	}
	return ledger.WithoutStandIns(listed), nil
}

// withOutcome completes an override that is not known to have opened. later are those
// given since. One that an earlier release recorded has no outcome at all.
func withOutcome(o fleet.Override, later []fleet.Override, h api.History) fleet.Override {
	next := slices.IndexFunc(h.Certificates, func(c fleet.Certificate) bool { return c.Case.Closing == o.Generation })
	for _, c := range h.Certificates {
		if o.Same(c.Override) {
			later = append(slices.Clip(later), evidence.CarriedOut(c))
		}
	}
	done := slices.IndexFunc(later, func(other fleet.Override) bool { return o.Same(&other) && other.Outcome == fleet.CarriedOut })
	rebuilt := slices.ContainsFunc(later, func(other fleet.Override) bool { return other.Cluster == ledger.OverrideOfLedger })
	unopened := h.Record.AwaitsOverride() && slices.ContainsFunc(h.Certificates, func(c fleet.Certificate) bool {
		return o.Same(c.Override) && c.Generation > h.Record.Opened
	})
	switch {
	case unopened:
		o.Outcome, o.Block = fleet.Pending, later[done].Block
	case o.Outcome == fleet.CarriedOut:
	case done >= 0:
		o.Outcome, o.Block = fleet.CarriedOut, later[done].Block
	case o.Same(h.Record.Override):
		o.Outcome = fleet.Pending
	case o.Outcome == fleet.Pending && !rebuilt, next >= 0 && h.Certificates[0].At.Before(o.At):
		o = o.AsLapsed()
	default:
		o.Outcome = fleet.Untraced
	}
	return o
}
