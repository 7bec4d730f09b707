package member

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/durable/budget"
	"requorum/internal/node/offheap"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
	"requorum/internal/node/turns"
)

// Copies are compared by the checksums in their members' memory, which says nothing of the bytes on their disks. A scrub
// reads those. Spare volumes and mirrors are destroyed only after both (rule 18). A comparison takes milliseconds and a
// scrub minutes, so the member scrubs by itself when it is asked to, and says at a later comparison that it has done so.

const (
	// scrubLife is how long a scrub counts. It outlasts the wait for the other voters' scrubs, and ends before the routine comparison.
	scrubLife = 3 * time.Hour
	// scrubPoll is how often a scrub looks whether its machine's turn is free.
	scrubPoll = 100 * time.Millisecond
	// slowestScrub is in bytes a second. It is the least that standing work gets of a busy disk.
	slowestScrub = 8_000_000
)

// scrub is one reading of the whole database.
type scrub struct {
	lineup message.Lineup
	// db is replaced by the install of a snapshot.
	db     *sums.Backend
	cancel context.CancelFunc
	// passed is closed if every row was sound. ended is set before that.
	passed chan struct{}
	ended  time.Time
}

func (s *scrub) hasPassed() bool {
	select {
	case <-s.passed:
		return true
	default:
		return false
	}
}

// scrubs has a member's latest scrub.
type scrubs struct {
	mu     sync.Mutex
	latest *scrub
}

// scrubFor returns the scrub for a lineup, and begins one if there is none that still counts.
func (m *member) scrubFor(lineup message.Lineup) *scrub {
	m.scrubs.mu.Lock()
	defer m.scrubs.mu.Unlock()
	db := m.node.sums.Backend()
	if s := m.scrubs.latest; s != nil {
		if s.lineup == lineup && s.db == db && (!s.hasPassed() || time.Since(s.ended) < scrubLife) {
			return s
		}
		s.cancel()
	}
	return m.beginScrub(lineup, db)
}

// scrubForRoom begins a scrub to find the database's free pages, unless one is under way.
func (m *member) scrubForRoom() {
	m.scrubs.mu.Lock()
	defer m.scrubs.mu.Unlock()
	switch db, s := m.node.sums.Backend(), m.scrubs.latest; {
	case s == nil:
		m.beginScrub(message.Lineup{}, db)
	case s.db != db || s.hasPassed():
		s.cancel()
		m.beginScrub(s.lineup, db)
	}
}

// beginScrub needs the lock.
func (m *member) beginScrub(lineup message.Lineup, db *sums.Backend) *scrub {
	ctx, cancel := context.WithCancel(context.Background())
	s := &scrub{lineup: lineup, db: db, cancel: cancel, passed: make(chan struct{})}
	m.scrubs.latest = s
	go func() {
		if m.scrubInTurn(ctx, db) == nil { // damage ends the process
			s.ended = time.Now()
			close(s.passed)
		}
	}()
	return s
}

// scrubInTurn waits until no other member on the machine scrubs. It fails only if ctx ends.
func (m *member) scrubInTurn(ctx context.Context, db *sums.Backend) error {
	turn, taken := m.tryTurn(turns.Scrub, false)
	for ; !taken; turn, taken = m.tryTurn(turns.Scrub, false) {
		if !pace.Sleep(ctx, scrubPoll) {
			return ctx.Err()
		}
	}
	defer turn.End()
	defer endTurnIfHung(turn, db.Size())()
	return m.scrubNow(ctx, db)
}

// scrubNow checks every row and the index.
func (m *member) scrubNow(ctx context.Context, db *sums.Backend) error {
	defer threads.Toil(1)()
	began := time.Now()
	var arena offheap.Arena
	defer arena.Free()
	names := newRowNames(&arena, fleet.Revision(m.node.store.Rev()), db.KeyRows()+batchLimit) // some more may come before the scrub's commit
	if err := db.ScrubAtPace(ctx, budget.ReadDirectly(diskshare.Standing), names.add); err != nil {
		return err
	}
	if err := m.node.store.ScrubIndex(ctx, budget.Read(diskshare.Standing).Pass); err != nil {
		return err
	}
	survey := m.node.store.Survey()
	defer survey.End()
	if survey.Database() == db && !names.haveAllOf(survey) { // an install brings another index
		m.node.failIndex(int64(names.through))
	}
	slog.Info("scrubbed the database", "bytes", db.Size(), "took", time.Since(began))
	return nil
}

// endTurnIfHung lets the machine's other members scrub if this one's volume hangs. It returns what calls that off.
func endTurnIfHung(turn turns.Turn, bytes int64) (stop func() bool) {
	return time.AfterFunc(copySilence+2*time.Duration(bytes/slowestScrub)*time.Second, turn.End).Stop
}
