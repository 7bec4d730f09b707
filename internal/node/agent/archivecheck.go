package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
)

// All that an archive reads from the store is read beside its rounds, so that no listing holds up an upload.

const (
	// A leader makes sure that the store has not been emptied once in recheckRounds. Once in relistRounds it lists
	// what is new, and recentSegments before that, which makes one page. The routine backup lists the older ones.
	recheckRounds, relistRounds, recentSegments = 4, 40, 800
	// resumePatience is how long a round waits to hear where the archive ends, before it repeats some entries instead.
	resumePatience = 500 * time.Millisecond
)

// storeNews is what a reading of the store does to its archive. It needs archive.working.
type storeNews func(committed fleet.Position) error

// read begins a reading, unless one is under way. It has no time limit, since the store ends a call that makes no progress.
func (r *archive) read(reading func() storeNews) {
	if r.reading == nil {
		r.reading = make(chan storeNews, 1)
		go func(result chan<- storeNews) { result <- reading() }(r.reading)
	}
}

// heed takes in a reading that has ended, or does in time.
func (r *archive) heed(committed fleet.Position, patience time.Duration) {
	if r.reading == nil || len(r.reading) == 0 && patience == 0 {
		return
	}
	select {
	case found := <-r.reading:
		r.reading = nil
		if err := found(committed); err == nil || isOtherHistory(err) || !isOtherHistory(r.unread) { // a failure does not undo that finding
			r.unread = err
		}
	case <-time.After(max(patience, time.Millisecond)):
	}
}

// refused reports whether the last reading showed that nothing may be uploaded.
func (r *archive) refused() bool {
	return notOurs(r.unread) || isOtherHistory(r.unread)
}

// notOurs reports whether an error says that others may be writing the store, or that another may take its place.
func notOurs(err error) bool {
	return errors.Is(err, backup.ErrUnmarked) || errors.Is(err, backup.ErrNotOwner) || errors.Is(err, backup.ErrMoved)
}

// check begins the check that is due, if any. One that fails has the archive resumed.
func (r *archive) check(ctx context.Context, store *backup.Store, c backup.Cluster, every time.Duration) {
	root, recent, end := r.root, r.recent, r.end
	var sound func() (bool, error)
	switch {
	case !r.resumed || r.reading != nil:
		return
	case r.gap.Load():
		sound = func() (bool, error) {
			newest, err := store.Newest(ctx, c)
			return newest == nil || newest.Key == root.Base.Key, err // a new one may end the gap
		}
	case time.Since(r.listed) > relistRounds*every:
		r.listed = time.Now()
		sound = func() (bool, error) {
			chain, err := store.ChainFrom(ctx, c, fleet.Backup{Applied: slices.MaxFunc([]fleet.Position{recent, root.End()}, fleet.Position.Compare)})
			if old := len(chain.Segments) - recentSegments; old > 0 {
				recent = chain.Segments[old-1].Last
			}
			return chain.End().Compare(end) >= 0, err
		}
	case time.Since(r.checked) > recheckRounds*every:
		r.checked = time.Now()
		sound = func() (bool, error) { return store.StillHas(ctx, c, root) }
	default:
		return
	}
	r.read(func() storeNews {
		ok, err := sound()
		return func(fleet.Position) error {
			r.resumed, r.recent = ok && err == nil, recent
			return err
		}
	})
}

// findEnd begins to read where the archive ends.
func (r *archive) findEnd(ctx context.Context, store *backup.Store, c backup.Cluster, dir string) {
	r.read(func() storeNews {
		var end storeEnd
		err := store.MayWrite(ctx) // first, since another owner may add to whatever is read
		if err == nil {
			end, err = readStoreEnd(ctx, store, c, dir)
		}
		var branch backup.Branch
		if err == nil {
			branch, err = store.ArchiveBranch(ctx, c)
		}
		return func(committed fleet.Position) error {
			if err != nil {
				return err
			}
			r.branch = branch
			return r.resume(c, end, dir, committed)
		}
	})
}

// resume chooses where to go on from: the end of the archive, else the newest snapshot, else the cluster's first entry.
// If the log begins after that, all of it is archived, and the gap before it is left to the operators.
func (r *archive) resume(c backup.Cluster, stored storeEnd, dir string, committed fleet.Position) error {
	base, segments, start := stored.base, stored.segments, stored.lastSegment()
	log, err := logAround(dir, start.Last)
	if err != nil || !log.Has(committed) {
		return cmp.Or(err, errUnwritten)
	}
	if len(segments) == 0 && base.Key != "" {
		start = startBeside(base, log, r.end)
	}
	chain := backup.NewChain(base, segments)
	r.root, r.checked = backup.Chain{Base: base, Segments: slices.Clone(chain.Segments[:min(1, len(chain.Segments))])}, time.Now()
	r.listed, r.recent, r.uncompared = r.checked, fleet.Position{}, false
	r.resumed, r.end, r.revision, r.skips = true, start.Last, start.Revision, !log.Has(start.Last)
	r.gap.Store(chain.End().Compare(r.end) < 0) // a snapshot that is later than the start is joined once the archive gets that far
	if r.skips {
		r.end, r.revision = log.Base, 0
		slog.Warn("the leader's log begins after the archive's end", "cluster", c.Name, "from", start.Last, "to", r.end)
	}
	return nil
}

// startBeside says where an empty archive begins if the store has a snapshot. That may have come before the first round, so
// a log that is whole from the start of its history is archived whole. But what retention has removed stays removed.
func startBeside(snapshot fleet.Backup, log fleet.Log, uploaded fleet.Position) backup.Segment {
	if whole := log.Base.Term == log.Base.Term.Generation().FirstTerm(); whole && uploaded.Compare(log.Base) <= 0 && log.Has(snapshot.Applied) {
		return backup.Segment{Last: log.Base}
	}
	return backup.Segment{Last: snapshot.Applied, Revision: snapshot.Revision}
}

// guessEnd reports whether the archive can go on before the store has said where it ends. It goes on from the
// last word that the member has had of it, which is at worst too early.
func (a *agent) guessEnd(p *process, dir string, committed fleet.Index) bool {
	r := &p.archive
	if heard, _ := a.noteArchived(p); heard > r.end.Index && heard <= committed {
		if log, _ := etcddir.LogFrom(dir, heard); log.Base.Index == heard {
			r.end, r.revision = log.Base, 0
		}
	}
	return r.end.Index != 0
}
