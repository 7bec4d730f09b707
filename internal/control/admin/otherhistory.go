package admin

import (
	"context"
	"errors"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

const ownerTimeout = 2 * time.Second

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

// checkClaimed refuses an override while the store is another installation's. It could not open before a claim, and only
// that shows whether the store has writes which it would give up too. A store that does not answer refuses none.
func (s *Server) checkClaimed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ownerTimeout)
	defer cancel()
	if err := s.Backups.MayWrite(ctx); errors.Is(err, backup.ErrNotOwner) {
		return fleet.Refuse(fleet.Mismatch, "no override can open, since %v, and read the plan again", err)
	}
	return nil
}
