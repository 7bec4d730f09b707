package operator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
)

const (
	// backupWait is how long a look that leads to a decision waits for the store.
	backupWait = 2 * time.Second
	// personsWait is the same for a person, and leaves time to answer within api.AdminTimeout.
	personsWait = 20 * time.Second
)

// newestBackup returns what an override could fall back on.
func (w *worker) newestBackup(ctx context.Context, c fleet.Cluster) *fleet.Backup {
	return w.lookups.newest.get(ctx, c, patience{usual: backupWait}, w.o.fallback).found
}

// consultStore adds what the store has of a blocked cluster to a person's look. The function that it
// returns tells them what is not known.
func (w *worker) consultStore(ctx context.Context, seen *plan.Observation) (qualify func(*message.Assessment)) {
	c, wait := seen.Cluster, patience{usual: backupWait, utmost: time.Now().Add(personsWait)}
	w.lookups.archive.get(ctx, c, patience{}, w.o.furthest) // so that both are read at once
	newest := w.lookups.newest.get(ctx, c, wait, w.o.fallback)
	if newest.err != nil {
		wait = patience{}
	}
	archive := w.lookups.archive.get(ctx, c, wait, w.o.furthest)
	seen.Backup, seen.Archived = newest.found, archive.found
	return func(a *message.Assessment) {
		switch {
		case a.Block == nil:
		case errors.Is(newest.err, backup.ErrNewestUnread):
			a.BackupsUnchecked = true
			a.Conclusion += " The backup store may have a fresher backup, and later writes for `requorum restore`: " + newest.err.Error()
		case newest.err != nil:
			a.BackupsUnchecked = true
			a.Conclusion += " The backup store could not be listed, and may have a fresher backup: " + newest.err.Error()
		case archive.err != nil:
			a.Conclusion += " The archive could not be listed, and may have later writes: " + archive.err.Error()
		}
	}
}

func (o *Operator) fallback(ctx context.Context, c fleet.Cluster) (*fleet.Backup, error) {
	return fallback(ctx, o.backups, c, o.store.Certificates)
}

// fallback reads what evidence.Fallback chooses from, and no more than it needs.
func fallback(ctx context.Context, store *backup.Store, c fleet.Cluster, certificatesOf func(context.Context, fleet.ClusterName) ([]fleet.Certificate, error)) (*fleet.Backup, error) {
	own, err := store.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	if err != nil {
		return olderBackup(ctx, store, c, err)
	}
	if c.Opened == 0 || own != nil && !evidence.Superseded(*own, c.Opened, c.History) {
		return own, err
	}
	imports, unread := store.List(ctx, backup.Cluster{Name: c.Spec.Name, UID: backup.Imported})
	if len(imports) == 0 {
		return own, unread
	}
	certificates, err := certificatesOf(ctx, c.Spec.Name)
	found := evidence.Fallback(c, certificates, own, imports)
	if found == own || found.Applied.Term == 0 { // the one that it began from may be unread
		err = cmp.Or(err, unread)
	}
	return found, err
}

// olderBackup returns the freshest backup of the cluster's history whose record can be read, after the newest one's could not.
func olderBackup(ctx context.Context, store *backup.Store, c fleet.Cluster, failure error) (*fleet.Backup, error) {
	if !errors.Is(failure, backup.ErrNewestUnread) {
		return nil, failure
	}
	rest, _ := store.List(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}) // the first failure is the one to tell
	if len(rest) == 0 || evidence.Superseded(rest[0], c.Opened, c.History) {
		return nil, failure
	}
	return &rest[0], failure
}
