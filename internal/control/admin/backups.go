package admin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

var plainUID = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// inStore refuses what would name another folder of the store than one cluster's.
func inStore(ref message.ClusterRef) (backup.Cluster, error) {
	if !plainUID.MatchString(string(ref.UID)) {
		return backup.Cluster{}, fleet.Refuse(fleet.Invalid, "%.80q is not a cluster's UID", ref.UID)
	}
	return backup.Cluster{Name: ref.Cluster, UID: ref.UID}, api.CheckName(ref.Cluster)
}

func (s *Server) backUp(ctx context.Context, req api.BackUpRequest) (fleet.Backup, error) {
	if err := api.CheckName(req.Cluster); err != nil {
		return fleet.Backup{}, err
	}
	taken, err := s.BackUp(ctx, req)
	if err == nil {
		s.Store.ListChange(ctx, req.Cluster, fmt.Sprintf("took a backup at revision %d", taken.Revision))
		s.flush(ctx, req.ClusterRef) // the revisions before the snapshot, too
	}
	if err == nil && req.KeepAll {
		s.finishBeforeDeletion(ctx, req.Cluster)
	}
	return taken, err
}

func (s *Server) listBackups(ctx context.Context, ref message.ClusterRef) ([]fleet.Backup, error) {
	cluster, err := inStore(ref)
	if err != nil {
		return nil, err
	}
	return s.Backups.List(ctx, cluster)
}

func (s *Server) erase(ctx context.Context, req api.EraseRequest) (int, error) {
	cluster, err := inStore(req.ClusterRef)
	if err != nil {
		return 0, err
	}
	record, err := s.get(ctx, req.Cluster)
	switch {
	case fleet.ReasonOf(err) == fleet.NotFound:
	case err != nil:
		return 0, err
	case record.UID == req.UID && record.Deleting:
		return 0, fleet.Refuse(fleet.Busy, "%s is still being deleted, and its backups can be erased once that is done", req.Cluster)
	case record.UID == req.UID, restsOn(record.Cluster, cluster):
		return 0, fleet.Refuse(fleet.Mismatch, "%s exists and rests on those backups: only a deleted cluster's can be erased", req.Cluster)
	}
	deleted, err := s.checkEnded(ctx, cluster, record.UID, req.ConfirmedStopped)
	if err != nil {
		return 0, err
	}
	slog.Warn("asked to erase backups", "by", rpc.Caller(ctx), "cluster", req.Cluster, "uid", req.UID)
	erased, err := s.Backups.Erase(ctx, cluster, record.Cluster)
	if err == nil {
		s.Store.ListChange(ctx, req.Cluster, fmt.Sprintf("erased the backups of UID %s", req.UID))
	} else if fleet.ReasonOf(err) != fleet.NotFound {
		s.Store.ListChange(ctx, req.Cluster, fmt.Sprintf("began to erase the backups of UID %s, and did not finish", req.UID))
	}
	if err != nil && fleet.ReasonOf(err) != fleet.NotFound {
		return erased, err
	}
	if !deleted {
		err = s.Backups.NoteErased(ctx, cluster)
	}
	return erased, cmp.Or(s.Store.GiveUpStrays(ctx, req.Cluster, req.UID), err)
}

// checkEnded refuses to erase what a running cluster may need, in whichever fleet. It reports whether the store shows no undeleted cluster there.
func (s *Server) checkEnded(ctx context.Context, c backup.Cluster, live fleet.ClusterUID, confirmedStopped bool) (deleted bool, _ error) {
	mayRun := fleet.Refuse(fleet.Unsealed, "the store does not show that this %s was deleted, so another fleet may still run it. Once you know that it is off for good, add --confirm-stopped", c.Name)
	if err := s.tellDeletions(ctx, c.Name); err != nil {
		return false, err
	}
	if c.UID == backup.Imported {
		inUse, _, err := s.Backups.Seeds(ctx, c.Name)
		if len(inUse) > 0 && live != "" {
			return true, fleet.Refuse(fleet.Mismatch, "%s exists and rests on those backups, until its retention gives them up", c.Name)
		} else if len(inUse) > 0 && !confirmedStopped {
			return true, mayRun
		}
		if err == nil {
			err = s.Backups.CheckNoDeletedBase(ctx, c.Name)
		}
		return true, err
	}
	if a, err := s.Backups.Account(ctx, c); !a.Deleted.IsZero() {
		return true, nil
	} else if err != nil {
		return false, err
	}
	e, err := s.estateOf(ctx, c.Name)
	left := e.find(c.UID)
	if err == nil && left.UID != "" && left.Successor == "" && !confirmedStopped {
		return false, mayRun
	}
	return left.UID == "", err
}

// tellDeletions gives the store those of a name that it has yet to hear of.
func (s *Server) tellDeletions(ctx context.Context, name fleet.ClusterName) error {
	untold, err := s.Store.UntoldDeletions(ctx)
	for _, last := range untold {
		if last.Record.Spec.Name == name {
			_ = s.Backups.PutDeletion(ctx, last) // a full store takes none, and the person's word then stands in
		}
	}
	return err
}

// restsOn reports whether a cluster was, or is about to be, imported or restored from one of those backups.
func restsOn(c fleet.Cluster, stored backup.Cluster) bool {
	needed := []*fleet.Backup{c.Spec.Seed}
	if c.Opened != c.Generation {
		needed = append(needed, c.Origin.Backup)
	}
	if c.Override != nil {
		needed = append(needed, c.Override.Block.Backup)
	}
	return slices.ContainsFunc(needed, func(b *fleet.Backup) bool { return b != nil && stored.Holds(*b) })
}

// firstRevision is where a new cluster must begin, so that a client of a deleted namesake finds its
// history compacted and lists again. It is zero for a name that no client has seen.
func (s *Server) firstRevision(ctx context.Context, spec fleet.Spec, rebuilt bool) (fleet.Revision, error) {
	highest, err := s.Store.FormerRevision(ctx, spec.Name)
	if err != nil {
		return 0, err
	}
	// The store remembers namesakes that a rebuilt ledger may not, and an import needs it anyway.
	if rebuilt || spec.Seed != nil {
		stored, err := s.Backups.HighestRevision(ctx, spec.Name)
		if err != nil {
			return 0, fmt.Errorf("only the backup store can show which revisions an earlier %s gave out: %w", spec.Name, err)
		}
		highest = max(highest, stored)
		if highest != 0 && spec.Seed != nil {
			highest = max(highest, spec.Seed.Revision)
		}
	}
	if highest == 0 {
		return 0, nil
	}
	return highest + evidence.RevisionLeap, nil
}
