package backup

import (
	"context"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// Began reads what evidence.Began chooses from. It returns nil at once for a cluster that has a snapshot of its present history.
func (s *Store) Began(ctx context.Context, c fleet.Cluster, certificatesOf func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error)) (*fleet.Backup, error) {
	own, err := s.List(ctx, Cluster{c.Spec.Name, c.UID})
	if err != nil || len(own) > 0 && !evidence.Superseded(own[0], c.Opened, c.MinRevision) {
		return nil, err
	}
	imports, err := s.List(ctx, Cluster{c.Spec.Name, Imported})
	if err != nil || len(own)+len(imports) == 0 {
		return nil, err
	}
	certificates, err := certificatesOf(ctx, c.Spec.Name)
	return evidence.Began(c, certificates, append(own, imports...)), err
}
