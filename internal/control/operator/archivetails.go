package operator

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// A blocked cluster has no leader to archive its last entries, and after an override no leader's log has them.
// Its plan names one that is known to be committed, so any copy with that entry gives the store the rest (rule 14).

var errTailUnread = errors.New("no copy in reach has given them")

// tailOf is one reason to look at a cluster's archive: the plan of its block, or else its last override.
type tailOf struct {
	uid      fleet.ClusterUID
	plan     string
	override fleet.Generation
}

type tailWork struct {
	since, next     time.Time
	running, stored bool
}

// tails has the work for each owned cluster that is blocked, or was lately overridden.
type tails struct {
	mu  sync.Mutex
	all map[tailOf]*tailWork
}

// begin forgets all but the wanted, and returns those that are now to be tried.
func (t *tails) begin(wanted map[tailOf]fleet.Cluster, now time.Time) (due []tailOf) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.all == nil {
		t.all = map[tailOf]*tailWork{}
	}
	maps.DeleteFunc(t.all, func(of tailOf, w *tailWork) bool { _, still := wanted[of]; return !still && !w.running })
	for of := range wanted {
		if t.all[of] == nil {
			t.all[of] = &tailWork{since: now}
		}
		if w := t.all[of]; !w.running && !w.stored && !now.Before(w.next) {
			w.running, due = true, append(due, of)
		}
	}
	return due
}

// end spaces the tries by a quarter of the time that they have failed for.
func (t *tails) end(of tailOf, stored bool, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.all[of]
	w.running, w.stored, w.next = false, stored, now.Add(min(max(mendAgainAfter, now.Sub(w.since)/4), gapsListedFor))
}

// late returns for how long each blocked cluster's last entries have been kept from the store, if that is long.
func (t *tails) late(now time.Time) map[fleet.ClusterUID]time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	late := map[fleet.ClusterUID]time.Duration{}
	for of, w := range t.all {
		if by := now.Sub(w.since); of.plan != "" && !w.stored && by > lateAfter {
			late[of.uid] = by
		}
	}
	return late
}

// hasTail reports whether a plan guarantees an entry of the cluster's one history that the store may lack.
func hasTail(b *fleet.Block) bool {
	return b != nil && b.Source != "" && b.Guaranteed.Index != 0 && !b.Superseded && !b.Disputed && b.Cause != fleet.Behind
}

func (o *Operator) archiveTails(ctx context.Context, turns chan struct{}) {
	wanted := map[tailOf]fleet.Cluster{}
	for r := range o.store.Each {
		if r.Blocked == nil && len(r.Losses) == 0 || o.Backups.URL == "" || r.Deleting || r.Unproved != nil || o.peers.owner(r.Spec.Name) != o.id {
			continue
		}
		of := tailOf{uid: r.UID}
		if opened, found := r.LastOverride(); hasTail(r.Blocked) {
			of.plan = r.Blocked.Plan
		} else if found && time.Since(opened.At) < undoFor {
			of.override = opened.Generation
		} else {
			continue
		}
		if !o.hints.survey(r.Cluster).ArchiveOff {
			wanted[of] = r.Cluster
		}
	}
	for _, of := range o.mendings.tails.begin(wanted, time.Now()) {
		go func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			err := o.archiveTailsOf(ctx, wanted[of])
			if err != nil && ctx.Err() == nil {
				slog.Warn("the last entries before a block may not be in the store", "cluster", wanted[of].Spec.Name, "error", err)
			}
			o.mendings.tails.end(of, err == nil, time.Now())
		}()
	}
}

func (o *Operator) archiveTailsOf(ctx context.Context, c fleet.Cluster) error {
	if hasTail(c.Blocked) {
		return o.archiveTail(ctx, c, *c.Blocked, time.Now())
	}
	certificates, err := o.store.Certificates(ctx, c.Spec.Name)
	for _, cert := range certificates {
		if cert.Case.UID == c.UID && cert.Override != nil && hasTail(&cert.Override.Block) && time.Since(cert.At) < undoFor {
			err = errors.Join(err, o.archiveTail(ctx, c, cert.Override.Block, cert.At))
		}
	}
	return err
}

// archiveTail takes the archive up to what a plan guarantees, which had been committed by a time.
func (o *Operator) archiveTail(ctx context.Context, c fleet.Cluster, b fleet.Block, by time.Time) error {
	ways, err := o.backups.Tails(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, b.Guaranteed, fleet.Moment{Revision: b.GuaranteedRevision, Time: by})
	if err != nil || len(ways) == 0 {
		return err
	}
	err = errTailUnread
	for _, tail := range ways {
		for _, from := range o.unasked(&c, mending{gaps: ways}) {
			left, failed := o.fillFrom(ctx, c.UID, from, []fleet.ArchiveGap{tail})
			if len(left) == 0 {
				return nil
			}
			err = errors.Join(err, failed)
		}
	}
	return err
}
