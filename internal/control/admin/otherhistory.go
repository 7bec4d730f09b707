package admin

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

// checkOwnHistory refuses a revision under which the store may have another copy's writes. Nothing shows where the two
// histories parted.
func (s *Server) checkOwnHistory(ctx context.Context, ref message.ClusterRef, revision fleet.Revision) error {
	from, err := s.Backups.OwnFrom(ctx, backup.Cluster{Name: ref.Cluster, UID: ref.UID})
	if revision >= from {
		return err
	}
	return fleet.Refuse(fleet.Diverged, "before revision %d the store has a history that an override of %[2]s gave up, so a restore may have other keys than %[2]s had then. "+
		"To get it all the same, run `requorum restore %[2]s --uid %s --to-revision %d --as NEW --accept-data-loss --reason TEXT`", from, ref.Cluster, ref.UID, revision)
}
