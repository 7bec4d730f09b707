package member

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

const (
	// laggingAfter is a few beats, and longer than any round of Raft's.
	laggingAfter = time.Second
	// longestOperation is several times what a read of every key of the largest database takes.
	longestOperation = time.Minute
)

// pulse shows the troubles that leave a leader in office: Raft asks only for heartbeats.
type pulse struct {
	// sickUntil is the api.Uptime at which its agent's last word of a sick place runs out.
	sickUntil atomic.Int64

	mu      sync.Mutex
	applied standstill
	toil    toil
}

func (p *pulse) describe(s *message.MemberState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.applied.see(uint64(s.Applied), uint64(s.Commit))
	s.Latency = max(s.Latency, p.applied.lasted)
	s.Lagging = len(s.Laggards) > 0 || p.applied.lasted > laggingAfter
}

// toils reports whether the applier is at work on a long entry. It needs a server, which may still be booting.
func (p *pulse) toils(n *node) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.toil.see(n.AppliedIndex(), n.store.Work(), now)
	return p.toil.goesOn(now)
}

// toil tells an entry that takes long from an applier that hangs, by its operations. An entry has only so many.
type toil struct {
	applied, operations uint64
	// first and last are when operations were seen to have been done, since the last entry was applied.
	first, last time.Time
}

func (t *toil) see(applied, operations uint64, now time.Time) {
	switch {
	case applied != t.applied:
		*t = toil{applied: applied, operations: operations}
	case operations != t.operations:
		t.operations, t.first, t.last = operations, cmp.Or(t.first, now), now
	}
}

func (t *toil) goesOn(now time.Time) bool {
	return t.last.Sub(t.first) >= laggingAfter && now.Sub(t.last) < longestOperation
}

// standstill times an index that stays where it is while there is further to go.
type standstill struct {
	at     uint64
	since  time.Time
	lasted time.Duration
}

func (s *standstill) see(at, goal uint64) {
	switch {
	case at >= goal:
		*s = standstill{}
	case at != s.at || s.since.IsZero():
		*s = standstill{at: at, since: time.Now()}
	default:
		s.lasted = time.Since(s.since)
	}
}

// followers has how far each voter has acknowledged a leader's log. Only a leader has any.
type followers map[fleet.MemberID]standstill

func (f followers) after(status raft.Status) followers {
	next := make(followers, len(status.Progress))
	for id, progress := range status.Progress {
		if match := f[fleet.MemberID(id)]; !progress.IsLearner && id != status.ID {
			match.see(progress.Match, status.GetCommit())
			next[fleet.MemberID(id)] = match
		}
	}
	return next
}

func (f followers) laggards() (ids []fleet.MemberID) {
	for id, match := range f {
		if match.lasted > laggingAfter {
			ids = append(ids, id)
		}
	}
	return ids
}
