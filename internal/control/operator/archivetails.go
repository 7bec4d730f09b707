package operator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// A blocked cluster has no leader to archive its last entries, and after an override no leader's log has them.
// Its plan, or else a look at its copies, names one that is known to be committed, so any copy with that entry gives the store the rest (rule 14).

// tailLookedFor is the longest between two looks at a cluster whose plan does not say how far its copies reach.
const tailLookedFor = 5 * time.Minute

// longestTailUpload is how long an override waits for that.
const longestTailUpload = 30 * time.Second

var errTailUnread = errors.New("no copy in reach has given them")

// tailOf is one reason to look at a cluster's archive: the plan of its block or its dispute, or else its last override.
type tailOf struct {
	uid      fleet.ClusterUID
	plan     string
	override fleet.Generation
	// looks is set if only a look can tell how far its copies reach, which may change while the plan does not.
	looks bool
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
			if of.looks { // most records are unproved only for a moment
				t.all[of].next = now.Add(mendAgainAfter)
			}
		}
		if w := t.all[of]; !w.running && (!w.stored || of.looks) && !now.Before(w.next) {
			w.running, due = true, append(due, of)
		}
	}
	return due
}

// end spaces the tries by a quarter of the time that they have failed for, and the looks by all the time that has passed.
func (t *tails) end(of tailOf, stored bool, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.all[of]
	w.running, w.stored, w.next = false, stored, now.Add(min(max(mendAgainAfter, now.Sub(w.since)/4), gapsListedFor))
	if stored {
		w.next = now.Add(min(now.Sub(w.since), tailLookedFor))
	}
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

// storeIsOwn is false for a block that says that the store has another history, or that the cluster was deleted.
func storeIsOwn(b *fleet.Block) bool {
	return b.Cause != fleet.Behind && b.Cause != fleet.Condemned
}

// mayBeOtherHistory is true for an unproved record whose entries the store must not be given. The next generation
// need not go on from one that is only guessed to have opened.
func mayBeOtherHistory(s fleet.State) bool {
	return s.Hold != nil && (!storeIsOwn(s.Hold.Block()) || s.Hold.Kind() == fleet.HeldContested || s.Guessed)
}

// wantedTail says why the store may lack a cluster's last entries.
func wantedTail(c fleet.Cluster, now time.Time) (of tailOf, wanted bool) {
	of.uid = c.UID
	opened, overridden := c.LastOverride()
	switch {
	case c.Deleting || c.Inherited || c.Opened == 0 || mayBeOtherHistory(c.State):
		return of, false
	case c.Blocked != nil:
		of.plan, of.looks = c.Blocked.Plan, c.Hold != nil || !hasTail(c.Blocked)
	case c.Dispute != "":
		of.plan, of.looks = c.Dispute, true
	case overridden && c.Hold == nil && now.Sub(opened.At) < undoFor:
		of.override = opened.Generation
	default:
		return of, false
	}
	return of, true
}

func (o *Operator) archiveTails(ctx context.Context, turns chan struct{}) {
	wanted := map[tailOf]fleet.Cluster{}
	for r := range o.store.Each {
		if r.Blocked == nil && r.Dispute == "" && len(r.Losses) == 0 || o.Backups.URL == "" || o.peers.owner(r.Spec.Name) != o.id {
			continue
		}
		// An unproved or disputed cluster may have a leader, which is then archived.
		if of, is := wantedTail(r.Cluster, time.Now()); is {
			if s := o.hints.survey(r.Cluster); !s.ArchiveOff && (!of.looks || s.Serving == 0) {
				wanted[of] = r.Cluster
			}
		}
	}
	for _, of := range o.mendings.tails.begin(wanted, time.Now()) {
		go func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			err := o.archiveTailsOf(ctx, wanted[of], of)
			if err != nil && ctx.Err() == nil {
				slog.Warn("the last entries before a block may not be in the store", "cluster", wanted[of].Spec.Name, "error", err)
			}
			o.mendings.tails.end(of, err == nil, time.Now())
		}()
	}
}

func (o *Operator) archiveTailsOf(ctx context.Context, c fleet.Cluster, of tailOf) error {
	if of.looks {
		look, err := o.assessHere(ctx, c.Spec.Name)
		if now, _ := wantedTail(look.Record, time.Now()); err != nil || now != of {
			return err
		}
		return o.archiveTail(ctx, look.Record, look.Committed, time.Now())
	} else if of.plan != "" {
		return o.archiveTail(ctx, c, guaranteeOf(*c.Blocked), time.Now())
	}
	certificates, err := o.store.Certificates(ctx, c.Spec.Name)
	for _, cert := range certificates {
		switch {
		case cert.Case.UID != c.UID || cert.Override == nil || time.Since(cert.At) >= undoFor:
		case hasTail(&cert.Override.Block):
			err = errors.Join(err, o.archiveTail(ctx, c, guaranteeOf(cert.Override.Block), cert.At))
		case !cert.Override.Restore && storeIsOwn(&cert.Override.Block): // a restore stores a snapshot of what it gives up
			err = errors.Join(err, o.archiveTail(ctx, c, evidence.Committed(cert.Case), cert.At))
		}
	}
	return err
}

// archiveSourcesTail comes just before an override opens, since its source then drops the old log, and may be the only copy of that.
func (o *Operator) archiveSourcesTail(ctx context.Context, c fleet.Cluster, source fleet.VolumeID, agent string) error {
	if c.Opened == 0 || c.Origin.Committed.Index == 0 || o.hints.survey(c).ArchiveOff {
		return nil
	}
	if p := c.Provisional; p != nil && p.Before.Hold != nil && (mayBeOtherHistory(p.Before) || c.Origin.Committed.Term.Generation() != c.Opened) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestTailUpload)
	defer cancel()
	ways, err := o.tailsTo(ctx, c, fleet.Floor{Commit: c.Origin.Committed, Revision: c.Origin.Revision}, time.Now())
	for _, tail := range ways {
		request := api.FillArchiveRequest{UID: c.UID, Volume: source, Gap: tail}
		end, failed := insist(ctx, api.FillArchive, o.Agents, agent, request)
		if failed == nil && end == tail.After {
			return nil
		}
		err = cmp.Or(failed, errTailUnread)
	}
	return err
}

func guaranteeOf(b fleet.Block) fleet.Floor {
	return fleet.Floor{Commit: b.Guaranteed, Revision: b.GuaranteedRevision}
}

// archiveTail takes the archive up to an entry that had been committed by a time.
func (o *Operator) archiveTail(ctx context.Context, c fleet.Cluster, last fleet.Floor, by time.Time) error {
	if last.Commit.Index == 0 {
		return nil
	}
	ways, err := o.tailsTo(ctx, c, last, by)
	if err != nil || len(ways) == 0 {
		return err
	}
	return o.fillTail(ctx, c, ways)
}

// tailsTo also goes on from where the history began, since it may have no segment or snapshot of its own yet.
func (o *Operator) tailsTo(ctx context.Context, c fleet.Cluster, last fleet.Floor, by time.Time) ([]fleet.ArchiveGap, error) {
	began, unread := o.backups.Began(ctx, c, o.store.Certificates)
	ways, err := o.backups.Tails(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, last.Commit, fleet.Moment{Revision: last.Revision, Time: by}, began)
	if len(ways) == 0 && !errors.Is(unread, backup.ErrSomeUnread) {
		err = cmp.Or(err, unread)
	}
	return ways, err
}

// fillTail fails unless some copy takes the archive all of one of the ways.
func (o *Operator) fillTail(ctx context.Context, c fleet.Cluster, ways []fleet.ArchiveGap) error {
	err := errTailUnread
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
