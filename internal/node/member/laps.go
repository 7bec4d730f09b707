package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

// A recovery opens only once its new mirrors reach back to the old volumes and to the archive. What the operators and keepers
// know of those is seconds old, which for a bulk writer is hundreds of megabytes. So a log that grows quickly is also
// measured in laps. After each, the leader's agent archives it, and the leader tells its followers how far that has got.
// The source of a recovery then knows that its new mirrors need only the last lap or two.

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
}

// saved is told of each save's entries.
func (l *laps) saved(entries []*raftpb.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		size := int64(len(e.GetData()))
		l.bytes, l.sinceDue = l.bytes+size, l.sinceDue+size
		lapped := l.bytes >= lapBytes
		if lapped {
			l.bytes, l.ends = 0, [2]fleet.Position{l.ends[1], position(e.GetTerm(), e.GetIndex())}
			l.lapped = time.Now()
		}
		if lapped || l.sinceDue >= strideBytes && time.Since(l.dueAt) >= strideEvery {
			l.due, l.dueAt, l.sinceDue = fleet.Index(e.GetIndex()), time.Now(), 0
			pace.Signal(l.ended)
		}
	}
}

func (l *laps) hearArchived(in fleet.Generation, through fleet.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in > l.archivedIn || in == l.archivedIn && through > l.archived {
		l.archived, l.archivedIn, l.sinceDue = through, in, 0
	}
}

// tellFollowers uses a field that neither Raft nor an earlier release reads in an append.
func (l *laps) tellFollowers(messages []*raftpb.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lapped) > tellFor {
		return
	}
	for _, m := range messages {
		if m.GetType() == raftpb.MsgApp && l.archivedIn == fleet.Term(m.GetTerm()).Generation() {
			m.Vote = new(uint64(l.archived))
		}
	}
}

func (l *laps) hearLeader(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgApp && m.GetVote() != 0 {
		l.hearArchived(fleet.Term(m.GetTerm()).Generation(), fleet.Index(m.GetVote()))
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
		committing, cancel := context.WithTimeout(ctx, pace.ChoreEvery)
		_, _ = awaitSaved(committing, uint64(end)) // or it may never be committed
		cancel()
		m.disk.readAfresh()
		laps.told.Add(1)
		m.gate.Announce()
	}
}
