package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// A new leader's log is first archived after archiveSoon, which keeps that out of a recovery.
	archiveTick, archiveSoon = time.Second, 2 * time.Second
	archiveTimeout           = time.Minute
	// An archive is reported once it is archiveGrace late.
	archiveGrace = 15 * time.Second
	segmentBytes = 8 << 20
	// A leader makes sure that the store has not been emptied once in recheckRounds. Once in relistRounds it
	// looks for every segment, which takes a listing.
	recheckRounds, relistRounds = 4, 40
	// A cluster that takes no writes is archived only after this many of the gate's own entries.
	maxIdleEntries = 5000
	// unarchivedEntries is how many more a source keeps when it is rewritten, so that the archive can go on from its log.
	unarchivedEntries = maxIdleEntries + 1000
)

// archive is how far one member's log is in the store. The leader's is archived, or that of a follower which stands in.
type archive struct {
	// working is held by a round, and guards the next seven. end counts only if resumed is set.
	working  sync.Mutex
	resumed  bool
	end      fleet.Position
	revision fleet.Revision
	// root is the newest snapshot when it was resumed, and at most one segment that follows it. The store
	// last showed them at checked, and all that follows at listed.
	root            backup.Chain
	checked, listed time.Time
	told            api.ArchivedRequest

	// gap is set if no snapshot leads to where the archive goes on.
	gap atomic.Bool

	// Guarded by agent.mu. due is zero unless its log is being archived. whole is when the store last had all
	// of that, or else when it began. Until standsIn it is archived even if the member does not lead.
	due, whole, standsIn time.Time
	running              bool
}

// describe reports a leader whose log has for some time not been restorable. It needs agent.mu.
func (r *archive) describe(h *api.VolumeHint, every time.Duration) {
	h.Unarchived = !r.due.IsZero() && time.Since(r.whole) > every+archiveGrace
	if h.Unarchived {
		h.ArchivedAt, h.ArchiveGap = api.StampOf(r.whole), r.gap.Load()
	}
}

// archives reports whether the member's log is the one to archive. It needs agent.mu.
func (p *process) archives() bool {
	id := p.Identity().Member
	chosen := p.state.Leader == id || time.Now().Before(p.archive.standsIn)
	return chosen && p.state.Serving(id) && !p.state.Corrupt && !p.state.Frozen && p.state.Floor.Commit.Index != 0
}

// begin needs agent.mu.
func (r *archive) begin() {
	r.due, r.whole = time.Now().Add(archiveSoon), time.Now()
	r.forget() // another member may have archived since
}

// keepArchiving sends the committed log of each member that archives to the store.
func (a *agent) keepArchiving() {
	for a.ArchiveEvery > 0 && a.BackupURL != "" && sleep(a.life, archiveTick) {
		a.mu.Lock()
		for _, s := range a.slots {
			switch p := s.proc; {
			case p == nil:
			case !p.archives():
				p.archive.due = time.Time{}
			case p.archive.due.IsZero():
				p.archive.begin()
			case !p.archive.running && time.Now().After(p.archive.due):
				p.archive.running, p.archive.due = true, time.Now().Add(a.ArchiveEvery-archiveTick)
				go func() { // not a task, since a disk that hangs must not keep the agent from stopping
					err := a.archiveRound(a.life, p, false)
					if err != nil && a.life.Err() == nil {
						slog.Warn("the log could not be archived", "volume", p.Identity().Volume, "err", err)
					}
					a.locked(func() {
						p.archive.running = false
						if err == nil && !p.archive.gap.Load() {
							p.archive.whole = time.Now()
						}
					})
				}()
			}
		}
		a.mu.Unlock()
	}
}

func (r *archive) forget() {
	if r.working.TryLock() { // a round that is under way only repeats some entries
		r.resumed = false
		r.working.Unlock()
	}
}

// archiveStore is opened once, so that its connections last.
func (a *agent) archiveStore() (*backup.Store, error) {
	a.opening.Lock()
	defer a.opening.Unlock()
	if a.store != nil {
		return a.store, nil
	}
	var err error
	a.store, err = a.openStore(a.life)
	return a.store, err
}

// archiveRound archives up to the member's floor. With all, it leaves no idle entries for later.
func (a *agent) archiveRound(ctx context.Context, p *process, all bool) error {
	r, id := &p.archive, p.Identity()
	r.working.Lock()
	defer r.working.Unlock()
	var floor fleet.Floor
	var heard time.Time
	var archives bool
	a.locked(func() { floor, heard, archives = p.state.Floor, p.heard, p.archives() })
	if !archives {
		return nil
	}
	defer a.tellArchived(p)
	store, err := a.archiveStore()
	if err != nil {
		return err
	}
	// A backlog can take far longer to read than this, so each upload has a limit of its own.
	uploading := ctx
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	cluster, dir := backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}, volume.DataDir(p.Volume)
	switch {
	case !r.resumed:
	case r.gap.Load():
		newest, err := store.Newest(ctx, cluster)
		if err != nil {
			return err
		}
		r.resumed = newest == nil || newest.Key == r.root.Base.Key // a new one may end the gap
	case time.Since(r.listed) > relistRounds*a.ArchiveEvery:
		chain, err := store.ChainFrom(ctx, cluster, r.root.Base)
		if err != nil {
			return err
		}
		r.resumed, r.listed = chain.End().Compare(r.end) >= 0, time.Now()
	case time.Since(r.checked) > recheckRounds*a.ArchiveEvery:
		has, err := store.StillHas(ctx, cluster, r.root)
		if err != nil {
			return err
		}
		r.resumed, r.checked = has, time.Now()
	}
	all = all || !r.resumed
	if !r.resumed { // a new leader's mirror may begin after the last one's archive ends
		if err := r.resume(ctx, store, cluster, dir, floor.Commit); err != nil {
			return err
		}
	}
	for x := (etcddir.Excerpt{}); r.end.Index < floor.Commit.Index; {
		if x.Entries == nil {
			x, err = etcddir.ReadExcerpt(dir, r.end, floor.Commit, segmentBytes)
		} else {
			x, err = x.Next(segmentBytes)
		}
		r.resumed = fleet.ReasonOf(err) != fleet.Behind
		if err != nil {
			return err
		}
		if x.Last == floor.Commit && x.Idle && !all && len(x.Entries) < maxIdleEntries && floor.Revision == r.revision {
			return nil
		}
		g, within := backup.Segment{After: x.After, Last: x.Last, Revision: r.revision}, marksOf(x, heard)
		g.At, g.Untimed = within[len(within)-1].At, untimed(x, within)
		if x.Last == floor.Commit {
			g.Revision = floor.Revision
		}
		upload, cancel := context.WithTimeout(uploading, archiveTimeout)
		err = store.PutSegment(upload, cluster, &g, backup.Contents{Entries: x.Entries, Marks: within})
		cancel()
		if err != nil {
			return err
		}
		r.end, r.revision = g.Last, g.Revision
		if len(r.root.Segments) == 0 {
			r.root = backup.NewChain(r.root.Base, []backup.Segment{g})
		}
	}
	return nil
}

// tellArchived needs archive.working.
func (a *agent) tellArchived(p *process) {
	r, req := &p.archive, api.ArchivedRequest{Identity: p.Identity(), Through: p.archive.end.Index}
	if r.told == req {
		return
	}
	ctx, cancel := context.WithTimeout(a.life, api.FollowEvery)
	defer cancel()
	if _, err := api.NoteArchived.Call(ctx, a.members, p.Address.Control, req); err == nil { // or after the next round
		r.told = req
	}
}

// resume finds where to go on from: the end of the archive, else the newest snapshot, else the first entry of the
// cluster or of a generation. If the log has none of them there is a gap, which the next snapshot ends.
func (r *archive) resume(ctx context.Context, store *backup.Store, c backup.Cluster, dir string, committed fleet.Position) error {
	segments, err := store.Segments(ctx, c)
	if err != nil {
		return err
	}
	starts := []backup.Segment{{}}
	if n := len(segments); n > 0 {
		starts[0] = segments[n-1]
	}
	var base fleet.Backup
	if newest, err := store.Newest(ctx, c); err != nil {
		return err
	} else if newest != nil {
		base, starts = *newest, append(starts, backup.Segment{Last: newest.Applied, Revision: newest.Revision})
		if len(segments) == 0 && r.end.Index != 0 { // what retention has removed stays removed
			starts = starts[1:]
		}
	}
	chain := backup.NewChain(base, segments)
	r.root, r.checked = backup.Chain{Base: base, Segments: slices.Clone(chain.Segments[:min(1, len(chain.Segments))])}, time.Now()
	r.listed = r.checked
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

func (a *agent) flushArchive(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	const patience, poll = 5 * time.Second, 20 * time.Millisecond
	p, err := a.processOf(id)
	if err != nil || a.ArchiveEvery <= 0 {
		return none, err
	}
	proved, err := api.LookMember.Call(ctx, a.members, p.Address.Control, api.LookRequest{Identity: id, Prove: patience})
	if err != nil {
		return none, err
	}
	for end := time.Now().Add(patience); proved.Proved && time.Now().Before(end) && sleep(ctx, poll); {
		var caughtUp bool
		a.locked(func() {
			if p.state.Leader != id.Member {
				p.archive.standsIn = time.Now().Add(api.StandInFor)
			}
			if p.archives() && p.archive.due.IsZero() {
				p.archive.begin()
			}
			caughtUp = p.archives() && p.state.Floor.Commit.Index >= proved.Applied && p.state.Floor.Revision >= proved.Revision
		})
		if caughtUp {
			return none, a.archiveRound(ctx, p, true)
		}
	}
	return none, fleet.Refuse(fleet.Behind, "member %s does not keep up with a quorum", id.Volume)
}
