package operator

import (
	"context"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/backup"
)

// fallback reads what evidence.Fallback chooses from, and no more than it needs.
func fallback(ctx context.Context, store *backup.Store, c fleet.Cluster, certificatesOf func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error)) (*fleet.Backup, error) {
	own, err := store.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	if err != nil || c.Opened == 0 || own != nil && !evidence.Superseded(*own, c.Opened, c.MinRevision) {
		return own, err
	}
	imports, err := store.List(ctx, backup.Cluster{Name: c.Spec.Name, UID: backup.Imported})
	if err != nil || len(imports) == 0 {
		return own, err
	}
	certificates, err := certificatesOf(ctx, c.Spec.Name)
	return evidence.Fallback(c, certificates, own, imports), err
}
