package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	shared "requorum/internal/wire/beat"
	"requorum/internal/wire/rpc"
)

const (
	// A new leader's log is first archived after archiveSoon, which keeps that out of a recovery.
	archiveTick, archiveSoon = time.Second, 2 * time.Second
	archiveTimeout           = time.Minute
	// An archive is reported once it is archiveGrace late.
	archiveGrace = 15 * time.Second
	segmentBytes = 8 << 20
	// A cluster that takes no writes is archived only after this many of the gate's own entries.
	maxIdleEntries = 5000
	// unarchivedEntries is the most that such a cluster's archive is behind.
	unarchivedEntries = maxIdleEntries + 1000
)

var errUnlisted = errors.New("the store has yet to say where the archive ends")

// archive is how far one member's log is in the store. The leader's is archived, or that of a follower which stands in.
type archive struct {
	// working is held by a round, and guards all down to gap. Unless resumed is set, end is a guess.
	working  sync.Mutex
	resumed  bool
	end      fleet.Position
	revision fleet.Revision
	// branch is the one that it adds to. A claim has it resumed before the next upload.
	branch backup.Branch
	// root is the newest snapshot when it was resumed, and at most one segment that follows it. The store
	// last showed them at checked, and all that follows at listed.
	root            backup.Chain
	checked, listed time.Time
	// recent is where the next listing begins, if that is after root.
	recent fleet.Position
	told   api.ArchivedRequest
	// reading is set while the store is being read, and unread is why the last reading failed.
	reading chan storeNews
	unread  error
	// claim is the store's last, and uncompared is set until the log has been compared with the store since that.
	claim      string
	uncompared bool

	// skips is set from when the archive is to go on past entries that it lacks, until it has.
	skips bool

	// gap is set if it has done that, or no snapshot leads to where it goes on. The store then shows both ends of the gap.
	gap atomic.Bool
	// differs is set while a store that was claimed shows another history.
	differs atomic.Bool
	// reached is end, as of when there was last no gap.
	reached atomic.Uint64

	// Guarded by agent.mu. due is zero unless its log is being archived. whole is when the store last had all
	// of that, or else when it began. Until standsIn it is archived even if the member does not lead.
	due, whole, standsIn time.Time
	// lapped is set if the log has grown by a lap since the last round began, and failed if that round did.
	running, lapped, failed bool
}

// describe reports how far the archive reaches, a gap, and a log that has for some time not been restorable. It needs agent.mu.
func (r *archive) describe(h *api.VolumeHint, every time.Duration) {
	h.Archived = fleet.Index(r.reached.Load())
	if r.due.IsZero() {
		return
	}
	h.Unarchived, h.ArchiveGap = r.differs.Load() || time.Since(r.whole) > every+archiveGrace, r.gap.Load()
	if h.Unarchived || h.ArchiveGap {
		h.ArchivedAt = api.StampOf(r.whole)
	}
}

// archives reports whether the member's log is the one to archive. Copies that are in dispute still share their log. It needs agent.mu.
func (p *process) archives() bool {
	id := p.Identity().Member
	chosen := p.state.Leader == id || time.Now().Before(p.archive.standsIn)
	return chosen && p.state.Serving(id) && !p.state.Frozen && p.state.Floor.Commit.Index != 0
}

// begin needs agent.mu.
func (r *archive) begin() {
	r.due, r.whole = time.Now().Add(archiveSoon), time.Now()
	r.forget() // another member may have archived since
}

// keepArchiving sends the committed log of each member that archives to the store.
func (a *agent) keepArchiving() {
	for a.ArchiveEvery > 0 && a.BackupURL != "" && shared.Next(a.life, archiveTick) {
		a.mu.Lock()
		for _, s := range a.slots {
			switch p := s.proc; {
			case p == nil:
			case !p.archives():
				p.archive.due = time.Time{}
			case p.archive.due.IsZero():
				p.archive.begin()
			case !p.archive.running && time.Now().After(p.archive.due):
				a.beginRound(p)
			}
		}
		a.mu.Unlock()
	}
}

// followLap keeps the archive close behind a log that grows quickly, since a recovery's new mirrors must take all that
// it lacks. A store that fails is tried again only by the clock. It needs agent.mu.
func (a *agent) followLap(p *process) {
	if r := &p.archive; !r.due.IsZero() && !r.failed && p.archives() {
		if r.lapped = true; !r.running {
			a.beginRound(p)
		}
	}
}

// beginRound needs agent.mu.
func (a *agent) beginRound(p *process) {
	r := &p.archive
	r.running, r.lapped, r.due = true, false, time.Now().Add(a.ArchiveEvery-archiveTick)
	go func() { // not a task, since a disk that hangs must not keep the agent from stopping
		err := a.archiveRound(a.life, p, false)
		if err != nil && a.life.Err() == nil {
			slog.Warn("the log could not be archived", "volume", p.Identity().Volume, "err", err)
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		r.running, r.failed = false, err != nil
		if err == nil && !r.gap.Load() {
			r.whole = time.Now()
		}
		if r.lapped {
			a.followLap(p)
		}
	}()
}

func (r *archive) forget() {
	if r.working.TryLock() { // a round that is under way only repeats some entries
		r.resumed, r.reading = false, nil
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
	defer func() { r.differs.Store(r.uncompared && isOtherHistory(r.unread)) }()
	store, err := a.archiveStore()
	if err != nil {
		return err
	}
	cluster, dir := backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}, volume.DataDir(p.Volume)
	if claim := a.grant.Grant(ctx).Claim; claim > r.claim { // another installation may have stored other entries
		r.claim, r.uncompared, r.resumed, r.reading = claim, true, false, nil
	}
	r.heed(floor.Commit, 0)
	if all && r.gap.Load() { // it may just have been closed
		r.resumed, r.reading = false, nil
	}
	if !r.resumed {
		all = true // a new leader's mirror may begin after the last one's archive ends
		if r.reading == nil {
			r.findEnd(a.life, store, cluster, dir)
			r.heed(floor.Commit, resumePatience)
		}
		if !r.resumed && (r.refused() || r.uncompared || !a.guessEnd(p, dir, floor.Commit.Index)) {
			r.heed(floor.Commit, archiveTimeout)
			if !r.resumed {
				return cmp.Or(r.unread, errUnlisted)
			}
		}
	}
	defer r.check(a.life, store, cluster, a.ArchiveEvery)
	for x := (etcddir.Excerpt{}); r.end.Index < floor.Commit.Index; {
		if x.Entries == nil {
			x, err = etcddir.ReadExcerpt(dir, r.end, floor.Commit, segmentBytes)
		} else {
			x, err = x.Next(segmentBytes)
		}
		r.resumed = r.resumed && fleet.ReasonOf(err) != fleet.Behind
		if err != nil {
			return err
		}
		if x.Last == floor.Commit && x.Idle && !all && !r.skips && len(x.Entries) < maxIdleEntries && floor.Revision == r.revision {
			return nil
		}
		revision := floor.Revision
		if x.Last != floor.Commit {
			revision = r.revision
		}
		g, err := putExcerpt(ctx, store, cluster, r.branch, x, revision, heard)
		if notOurs(err) {
			r.resumed, r.reading, r.unread = false, nil, err
		}
		if err != nil {
			return err
		}
		r.end, r.revision = g.Last, g.Revision
		if r.skips {
			r.skips = false
			r.gap.Store(true)
		}
		if len(r.root.Segments) == 0 {
			r.root = backup.NewChain(r.root.Base, []backup.Segment{g})
		}
		a.tellArchived(p) // at once, since a long round would leave a recovery's mirrors all of it to take
	}
	return r.unread // an archive that can't be listed can't be restored
}

// putExcerpt stores entries that had reached a revision, and been committed, by a time.
func putExcerpt(ctx context.Context, store *backup.Store, c backup.Cluster, branch backup.Branch, x etcddir.Excerpt, revision fleet.Revision, by time.Time) (backup.Segment, error) {
	// A backlog can take far longer to read than this, so each upload has a limit of its own.
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	marks := marksOf(x, by)
	g := backup.Segment{After: x.After, Last: x.Last, Revision: revision, At: marks[len(marks)-1].At, Untimed: untimed(x, marks)}
	err := store.PutSegmentOn(ctx, c, branch, &g, backup.Contents{Entries: x.Entries, Marks: marks})
	return g, err
}

// tellArchived needs archive.working.
func (a *agent) tellArchived(p *process) {
	if !p.archive.skips && !p.archive.gap.Load() {
		p.archive.reached.Store(uint64(p.archive.end.Index))
	}
	if p.archive.told != (api.ArchivedRequest{Identity: p.Identity(), Through: fleet.Index(p.archive.reached.Load())}) {
		_, _ = a.noteArchived(p) // or after the next round
	}
}

// noteArchived returns how far the member then knows the archive to reach. It needs archive.working.
func (a *agent) noteArchived(p *process) (fleet.Index, error) {
	ctx, cancel := context.WithTimeout(a.life, api.FollowEvery)
	defer cancel()
	req := api.ArchivedRequest{Identity: p.Identity(), Through: fleet.Index(p.archive.reached.Load())}
	reply, err := api.NoteArchived.Call(ctx, a.members, p.Address.Control, req)
	if err == nil {
		p.archive.told = req
	}
	return reply.Through, err
}

func (a *agent) flushArchive(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	const patience, poll = 5 * time.Second, 20 * time.Millisecond
	p, err := a.processOf(id)
	if err != nil {
		return none, err
	} else if a.ArchiveEvery <= 0 {
		return none, a.compareUnarchived(ctx, p)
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
