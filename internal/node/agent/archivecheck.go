package agent

import (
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
		r.reading, r.unread = nil, found(committed)
	case <-time.After(max(patience, time.Millisecond)):
	}
}

// refused reports whether the last reading showed that nothing may be uploaded.
func (r *archive) refused() bool {
	return errors.Is(r.unread, backup.ErrUnmarked) || fleet.ReasonOf(r.unread) == fleet.Behind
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
		base, segments, err := store.Latest(ctx, c)
		return func(committed fleet.Position) error {
			if err != nil {
				return err
			}
			return r.resume(c, base, segments, dir, committed)
		}
	})
}

// resume chooses where to go on from: the end of the archive, else the newest snapshot, else the first entry of the
// cluster or of a generation. If the log has none of them there is a gap, which the next snapshot ends.
func (r *archive) resume(c backup.Cluster, base fleet.Backup, segments []backup.Segment, dir string, committed fleet.Position) error {
	starts := []backup.Segment{{}}
	if n := len(segments); n > 0 {
		starts[0] = segments[n-1]
	}
	if base.Key != "" {
		starts = append(starts, backup.Segment{Last: base.Applied, Revision: base.Revision})
		if len(segments) == 0 && r.end.Index != 0 { // what retention has removed stays removed
			starts = starts[1:]
		}
	}
	chain := backup.NewChain(base, segments)
	r.root, r.checked = backup.Chain{Base: base, Segments: slices.Clone(chain.Segments[:min(1, len(chain.Segments))])}, time.Now()
	r.listed, r.recent = r.checked, fleet.Position{}
	// A snapshot that is later than the start is joined once the archive gets that far.
	defer func() { r.gap.Store(r.resumed && chain.End().Compare(r.end) < 0) }()
	for _, start := range starts {
		if start.Last.Compare(committed) > 0 && start.Last.Index > committed.Index {
			return fleet.Refuse(fleet.Behind, "the store is ahead of this member")
		}
		if _, err := etcddir.ReadExcerpt(dir, start.Last, committed, 0); fleet.ReasonOf(err) != fleet.Behind {
			r.resumed, r.end, r.revision = err == nil, start.Last, start.Revision
			return err
		}
	}
	first, err := etcddir.Beginning(dir)
	if err != nil {
		return err
	}
	r.resumed, r.end, r.revision = true, committed, 0
	if first.Compare(starts[0].Last) > 0 && first.Compare(base.Applied) > 0 {
		r.end = first // the snapshot that the generation began from leads to it
	}
	slog.Warn("the archive has a gap until the next snapshot", "cluster", c.Name, "from", starts[0].Last, "to", r.end)
	return nil
}

// guessEnd reports whether the archive can go on before the store has said where it ends. It goes on from the
// last word that the member has had of it, which is at worst too early.
func (a *agent) guessEnd(p *process, dir string, committed fleet.Index) bool {
	r := &p.archive
	if heard, _ := a.noteArchived(p); heard > r.end.Index && heard <= committed {
		if at, found := etcddir.PositionOf(dir, heard); found {
			r.end, r.revision = at, 0
		}
	}
	return r.end.Index != 0
}
