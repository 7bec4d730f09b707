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
func (w *worker) archive(ctx context.Context, c fleet.Cluster, yield func()) *fleet.Archive {
	l := w.lookups.archive.get(ctx, c, patience{usual: archiveTimeout, yield: yield}, w.o.furthest)
	if l.err != nil || l.found == nil || l.found.Last.Index == 0 {
		return nil
	}
	return &l.found.Archive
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
	if before.Phase != fleet.Open || !slices.ContainsFunc(after.InForce(after.Generation), isNew) {
		return
	}
	for _, m := range after.Members {
		if seen := o.hints.sighting(m.Machine, m.Volume); seen.Known && seen.Leads {
			go func() {
				if _, err := ask(context.Background(), archiveTimeout, api.FlushArchive, o.Agents, o.hints.machine(m.Machine).Agent, after.Identity(m)); err != nil {
					slog.Debug("the archive was not brought up to a new mirror", "volume", m.Volume, "error", err)
				}
			}()
		}
	}
}
