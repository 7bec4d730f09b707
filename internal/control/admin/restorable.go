package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

// A listing waits less for the archive than a restore does, since it changes nothing.
const listingFlushTimeout = 2 * time.Second

func isFailure(err error) bool { return err != nil && !errors.Is(err, backup.ErrSomeUnread) }

func (s *Server) listEras(ctx context.Context, ref message.ClusterRef) (none message.Restorable, _ error) {
	cluster, err := inStore(ref)
	if err != nil {
		return none, err
	}
	account, bases, unread := s.basesOf(ctx, cluster)
	if isFailure(unread) {
		return none, unread
	}
	read := func() (message.Restorable, error) {
		history, err := s.Backups.History(ctx, cluster, bases...)
		if err = cmp.Or(err, unread); errors.Is(err, backup.ErrSomeUnread) && len(history) > 0 {
			return message.Restorable{Eras: history.Eras(), Unread: err.Error()}, nil
		}
		return message.Restorable{Eras: history.Eras()}, err
	}
	found, err := read()
	if n := len(found.Eras); err == nil && n >= 2 && found.Eras[n-1].From == found.Eras[n-1].To {
		// A snapshot is ahead of the archive. A restore would first close that gap.
		brief, cancel := context.WithTimeout(ctx, listingFlushTimeout)
		defer cancel()
		s.flush(brief, ref)
		found, err = read()
	}
	if err != nil || found.Unread != "" {
		return found, err
	}
	ending, err := s.Backups.Ending(ctx, account, bases...)
	if found.End = ending.Chain.End(); ending.FallsShort() {
		found.Missing = ending.Missing()
	}
	if record, _ := s.Store.Cached(ref.Cluster); err == nil && record.Inherited && record.UID == ref.UID {
		var e estate
		if e, err = s.estateOf(ctx, ref.Cluster); e.contested() || len(e.open) == 1 && e.uid() != ref.UID {
			found.Choices = e.choices()
		}
	}
	return found, err
}

// basesOf returns those that a cluster's histories began from. Of one that an earlier release began, only the ledger may know.
// With ErrSomeUnread it returns the rest.
func (s *Server) basesOf(ctx context.Context, c backup.Cluster) (backup.Account, []*fleet.Backup, error) {
	account, unread := s.Backups.Account(ctx, c)
	if isFailure(unread) {
		return account, nil, unread
	}
	bases, err := s.Backups.Beginnings(ctx, account, 0)
	if record, found := s.Store.Cached(c.Name); !isFailure(err) && found && record.UID == c.UID && !record.Inherited {
		began, failed := s.Backups.Began(ctx, record.Cluster, s.Store.Certificates)
		bases, err = append(bases, began), cmp.Or(failed, err)
	}
	return account, bases, cmp.Or(err, unread)
}

// aim says what an agent is to replay. whole is set if the cluster has just archived all that it had.
func (s *Server) aim(ctx context.Context, req message.RestoreRequest, whole bool) (message.ReconstructRequest, error) {
	cluster, aimed := backup.Cluster{Name: req.Cluster, UID: req.UID}, req.ReconstructRequest
	aimed.Began, aimed.Through = nil, fleet.Position{}
	account, bases, err := s.basesOf(ctx, cluster)
	if isFailure(err) || err != nil && req.Latest { // otherwise another base may do
		return aimed, err
	}
	var chain backup.Chain
	if req.Latest {
		ending, err := s.Backups.Ending(ctx, account, bases...)
		if err != nil {
			return aimed, err
		} else if err := checkReach(req, ending); err != nil {
			return aimed, err
		}
		chain = ending.Chain
		aimed.Through, aimed.To = endOf(chain, whole)
	} else if cmp.Or(bases...) != nil {
		history, _ := s.Backups.History(ctx, cluster, bases...) // the agent reads it too, and says what is wrong
		if chain, err = history.To(req.To); err != nil {
			chain.Base = *cmp.Or(bases...)
		}
	}
	if backup.IsBeginning(chain.Base) {
		aimed.Began = &chain.Base
	}
	return aimed, nil
}

// endOf names the latest in a chain. Unless a leader has just stored its last segment, that may have more revisions than it says.
func endOf(chain backup.Chain, whole bool) (through fleet.Position, to fleet.Moment) {
	if whole || len(chain.Segments) == 0 {
		return through, fleet.Moment{Revision: chain.Reaches().Revision}
	}
	return chain.End(), chain.Reaches()
}

// checkReach refuses to take less for the latest than the store shows.
func checkReach(req message.RestoreRequest, e backup.Ending) error {
	if e.Chain.End().Index == 0 {
		return fleet.Refuse(fleet.Empty, "the store has nothing of %s that can be restored", req.Cluster)
	} else if !e.FallsShort() {
		return nil
	}
	return refuseLatest(req, e.Chain.Reaches().Revision, e.Missing())
}

// leastLatest returns a revision that a restore of the latest must reach: the highest that the cluster, if it
// still exists, is known to have committed.
func (s *Server) leastLatest(ctx context.Context, req message.RestoreRequest) (fleet.Revision, error) {
	if !req.Latest {
		return 0, nil
	}
	look, err := s.assess(ctx, req.Cluster)
	if fleet.ReasonOf(err) == fleet.NotFound {
		return 0, nil
	} else if err != nil || look.Record.UID != req.UID || look.Record.Inherited {
		return 0, err
	} else if disputeIn(look) != "" { // a wrong copy may have a wrong revision
		return 0, nil
	} else if look.Record.BehindStore() { // its revisions may be of another history
		return 0, nil
	} else if b := look.Block; b != nil && !b.Superseded {
		return b.GuaranteedRevision + fleet.Revision(b.LostRevisions), nil
	}
	return look.GuaranteedRevision, nil
}

// refuseLatest names the command that restores what there is.
func refuseLatest(req message.RestoreRequest, stored fleet.Revision, missing string) error {
	command := fmt.Sprintf("restore %s --uid %s --to-revision %d", req.Cluster, req.UID, stored)
	if req.Reason == "" {
		command += " --as " + string(req.As)
	} else {
		command += " --accept-data-loss --reason TEXT"
	}
	if req.ConfirmedStopped {
		command += " --confirm-stopped"
	}
	if req.RevokeLeases != nil {
		command += fmt.Sprint(" --revoke-leases ", *req.RevokeLeases)
	}
	return fleet.Refuse(fleet.Behind, "the latest of %s can't be restored: %s. To do without that, run `requorum %s`", req.Cluster, missing, command)
}
