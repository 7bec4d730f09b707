package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/intake"
	"requorum/internal/node/pace"
)

// A recovery opens only once its new mirrors reach back to the old volumes and to the archive. What the operators and keepers
// know of those is seconds old, which for a bulk writer is hundreds of megabytes. So a log that grows quickly is also
// measured in laps. After each, the leader's agent archives it, and the leader tells its followers how far that has got.
// The source of a recovery then knows that its new mirrors need only the last lap or two. In a cluster that has a mirror, the
// leader also holds large writes back while the archive lags, so that this stays true however fast they come.

const (
	// lapBytes takes a cloud disk 30 ms. It is also more than a voter that keeps up lacks of its leader's log.
	lapBytes = 4 << 20
	// Even part of a lap holds a recovery up by 10 to 25 ms for each MiB. So the log is also archived once the store lacks
	// strideBytes of it, but only every strideEvery, since each time costs a request and an object.
	strideBytes, strideEvery = lapBytes / 4, time.Second
	// The archive's end travels only for tellFor after a lap, so that a quiet cluster pays nothing for it.
	tellFor = 2 * time.Second
)

// laps follows a member's log by its bytes.
type laps struct {
	// ended is signalled at the end of each, and of each stride, and told counts those that the member's state shows.
	ended chan struct{}
	told  atomic.Int64

	mu sync.Mutex
	// bytes are those of the current lap. ends has the last entries of the two before it, the older first.
	bytes  int64
	ends   [2]fleet.Position
	lapped time.Time
	// due is the entry at which that was last signalled, and dueAt is when. sinceDue counts the bytes after it, or after the archive last grew.
	due      fleet.Index
	dueAt    time.Time
	sinceDue int64
	// archived is the last entry that the archive was known to have in the generation archivedIn.
	archived   fleet.Index
	archivedIn fleet.Generation
	// mirrored is when this member, or a follower of it, last ended a lap with a mirror.
	mirrored time.Time
	lead     intake.Lead
	// stepped, if set, is closed at the archive's next step.
	stepped chan struct{}

	// next is held by the large write that is next to enter the log.
	next chan struct{}
	// opened is where the lead's time counts from.
	opened time.Time
}

func (l *laps) open() {
	l.ended, l.next, l.opened = make(chan struct{}, 1), make(chan struct{}, 1), time.Now()
}

// saved is told of each save's entries.
func (l *laps) saved(entries []*raftpb.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.lead.Saved(int64(len(e.GetData())))
		size := int64(len(e.GetData()))
		l.bytes, l.sinceDue = l.bytes+size, l.sinceDue+size
		lapped := l.bytes >= lapBytes
		if lapped {
			l.bytes, l.ends = 0, [2]fleet.Position{l.ends[1], position(e.GetTerm(), e.GetIndex())}
			l.lapped = time.Now()
		}
		if lapped || l.sinceDue >= strideBytes && time.Since(l.dueAt) >= strideEvery {
			l.due, l.dueAt, l.sinceDue = fleet.Index(e.GetIndex()), time.Now(), 0
			l.lead.Mark(l.ends[1].Index)
			pace.Signal(l.ended)
		}
	}
}

func (l *laps) hearArchived(in fleet.Generation, through fleet.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in > l.archivedIn || in == l.archivedIn && through > l.archived {
		l.archived, l.archivedIn, l.sinceDue = through, in, 0
		l.lead.Archived(through, time.Since(l.opened))
		if l.stepped != nil {
			close(l.stepped)
			l.stepped = nil
		}
	}
}

// admit holds a proposal at the leader while the archive lags. It fails only if ctx ends.
func (l *laps) admit(ctx context.Context, data []byte) error {
	if len(data) < intake.SmallWrite {
		return nil
	}
	select {
	case l.next <- struct{}{}:
		defer func() { <-l.next }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		wait, stepped := l.pass(int64(len(data)))
		if wait == 0 {
			return nil
		}
		select {
		case <-stepped:
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// pass holds nothing in a cluster with no mirror, whose recovery would have to boot a member anyway.
func (l *laps) pass(bytes int64) (wait time.Duration, stepped <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.mirrored) > tellFor {
		l.lead.Excuse()
	}
	if wait = l.lead.Pass(bytes, time.Since(l.opened)); wait > 0 && l.stepped == nil {
		l.stepped = make(chan struct{})
	}
	return wait, l.stepped
}

func (l *laps) noteMirrored() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mirrored = time.Now()
}

// tell gives followers the archive's end, and the leader word of a mirror. It uses fields that neither Raft nor an earlier
// release reads in those messages.
func (l *laps) tell(messages []*raftpb.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lapped) > tellFor {
		return
	}
	for _, m := range messages {
		if m.GetType() == raftpb.MsgApp && l.archivedIn == fleet.Term(m.GetTerm()).Generation() {
			m.Vote = new(uint64(l.archived))
		} else if m.GetType() == raftpb.MsgAppResp && time.Since(l.mirrored) <= tellFor {
			m.Commit = new(uint64(1))
		}
	}
}

func (l *laps) hear(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgApp && m.GetVote() != 0 {
		l.hearArchived(fleet.Term(m.GetTerm()).Generation(), fleet.Index(m.GetVote()))
	} else if m.GetType() == raftpb.MsgAppResp && m.GetCommit() != 0 {
		l.noteMirrored()
	}
}

// enough is the entry before which a recovery's mirrors need none: the archive has it, and a whole lap follows it.
// Word from another generation than that lap's counts for nothing, since an override may use an index again.
func (l *laps) enough() fleet.Index {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.archivedIn != l.ends[0].Term.Generation() {
		return 0
	}
	return min(l.archived, l.ends[0].Index)
}

// announceLaps shows the agent each lap as soon as the member's floor covers it, since the archive goes only as far as that.
func (m *member) announceLaps(ctx context.Context) {
	for laps := &m.node.port.laps; ; {
		select {
		case <-laps.ended:
		case <-ctx.Done():
			return
		}
		laps.mu.Lock()
		end := laps.due
		laps.mu.Unlock()
		if len(m.log.Load().set.Status()) > 0 {
			laps.noteMirrored()
		}
		committing, cancel := context.WithTimeout(ctx, pace.ChoreEvery)
		_, _ = awaitSaved(committing, uint64(end)) // or it may never be committed
		cancel()
		m.disk.readAfresh()
		laps.told.Add(1)
		m.gate.Announce()
	}
}
