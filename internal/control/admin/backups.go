package admin

import (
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
		s.flush(ctx, req.ClusterRef) // the revisions before the snapshot, too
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

func (s *Server) erase(ctx context.Context, ref message.ClusterRef) (int, error) {
	cluster, err := inStore(ref)
	if err != nil {
		return 0, err
	}
	switch record, err := s.get(ctx, ref.Cluster); {
	case fleet.ReasonOf(err) == fleet.NotFound:
	case err != nil:
		return 0, err
	case record.UID == ref.UID && record.Deleting:
		return 0, fleet.Refuse(fleet.Busy, "%s is still being deleted, and its backups can be erased once that is done", ref.Cluster)
	case record.UID == ref.UID, restsOn(record.Cluster, cluster):
		return 0, fleet.Refuse(fleet.Mismatch, "%s exists and rests on those backups: only a deleted cluster's can be erased", ref.Cluster)
	}
	slog.Warn("asked to erase backups", "by", rpc.Caller(ctx), "cluster", ref.Cluster, "uid", ref.UID)
	return s.Backups.Erase(ctx, cluster)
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
