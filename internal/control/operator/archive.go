package operator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// archiveTimeout is for a listing of a day's segments.
const archiveTimeout = 15 * time.Second

// archive returns what a cluster with no database could be rebuilt on, or nil.
func (w *worker) archive(ctx context.Context, c fleet.Cluster, yield func()) (*fleet.Archive, error) {
	l := w.lookups.archive.get(ctx, c, patience{usual: archiveTimeout, yield: yield}, w.o.furthest)
	if l.err != nil || l.found == nil || l.found.Last.Index == 0 {
		return nil, l.unanswered()
	}
	return &l.found.Archive, nil
}

// furthest reads the newest snapshot and all that follows it.
func (o *Operator) furthest(ctx context.Context, c fleet.Cluster) (*fleet.Archived, error) {
	began, err := o.backups.Began(ctx, c, o.store.Certificates)
	if err != nil && !errors.Is(err, backup.ErrSomeUnread) { // with no base for its history, it reaches no mirror
		return nil, err
	}
	return o.backups.Furthest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, began)
}

// archiveUpToMirrors has the leader archive its log once a mirror has come into force. A cluster that takes no
// writes is archived seldom, and the archive would end before the mirror begins.
func (o *Operator) archiveUpToMirrors(before, after fleet.Cluster) {
	isNew := func(m fleet.Mirror) bool { was := before.Mirror(m.ID); return was == nil || was.State != fleet.InForce }
	if before.Phase == fleet.Open && slices.ContainsFunc(after.InForce(after.Generation), isNew) {
		go o.flushArchive(context.Background(), after)
	}
}

// flushArchive has the leader archive all of its log.
func (o *Operator) flushArchive(ctx context.Context, c fleet.Cluster) {
	for _, m := range c.Members {
		if seen := o.hints.sighting(m.Machine, m.Volume); seen.Known && seen.Leads {
			if _, err := ask(ctx, archiveTimeout, api.FlushArchive, o.Agents, o.hints.machine(m.Machine).Agent, c.Identity(m)); err != nil {
				slog.Debug("the archive was not brought up to date", "volume", m.Volume, "error", err)
			}
		}
	}
}
