package backup

import (
	"cmp"
	"context"
	"errors"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// Began reads what evidence.Began chooses from, or else finds the bridge that an override left. It returns nil at once for a cluster that has a snapshot of its present history.
// With ErrSomeUnread, it may be one that was not read.
func (s *Store) Began(ctx context.Context, c fleet.Cluster, certificatesOf func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error)) (*fleet.Backup, error) {
	own, unread := s.List(ctx, Cluster{c.Spec.Name, c.UID})
	if len(own) > 0 && !evidence.Superseded(own[0], c.Opened, c.History) {
		return nil, nil
	} else if unread != nil && !errors.Is(unread, ErrSomeUnread) {
		return nil, unread
	}
	if bridged, err := s.bridged(ctx, c); bridged != nil || err != nil {
		return bridged, err
	}
	imports, err := s.List(ctx, Cluster{c.Spec.Name, Imported})
	if unread = cmp.Or(err, unread); len(own)+len(imports) == 0 {
		return nil, unread
	}
	certificates, err := certificatesOf(ctx, c.Spec.Name)
	began := evidence.Began(c, certificates, append(own, imports...))
	if began == nil { // it may be one of those
		err = cmp.Or(err, unread)
	}
	return began, err
}
