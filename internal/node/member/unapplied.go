package member

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/node/pace"
)

// etcd queues committed entries in memory for its applier, without bound. So a member that has too many takes no more.
// A leader's writers then wait. A follower falls behind in the leader's log, which is on disk, and holds the writers
// back only if they need it for a majority.

const (
	// A member stops taking entries above mostUnapplied bytes, and goes on below fewUnapplied.
	mostUnapplied, fewUnapplied = 64 << 20, 56 << 20
	// Entries are counted in lots of lotBytes, each with queuedBytes on top of its data.
	lotBytes, queuedBytes = 1 << 20, 128
)

// unapplied counts the entries that have been saved and not yet applied.
type unapplied struct {
	etcd interface {
		AppliedIndex() uint64
		CommittedIndex() uint64
	}
	// full is set from mostUnapplied down to fewUnapplied.
	full atomic.Bool

	mu   sync.Mutex
	lots []lot
	// loose are the bytes since the last lot. Raft's loop alone uses it.
	loose int
}

type lot struct {
	through uint64
	bytes   int
}

func queuedSize(e *raftpb.Entry) int { return len(e.GetData()) + queuedBytes }

// saved takes entries that replace any from their index on. Those of a snapshot replace all.
func (u *unapplied) saved(entries []*raftpb.Entry, snapshot bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.lots = slices.DeleteFunc(u.lots, func(l lot) bool { return snapshot || len(entries) > 0 && l.through >= entries[0].GetIndex() })
	for _, e := range entries {
		u.loose += queuedSize(e)
		if u.loose >= lotBytes {
			u.lots, u.loose = append(u.lots, lot{e.GetIndex(), u.loose}), 0
		}
	}
	if u.through(math.MaxUint64) > mostUnapplied {
		u.full.Store(true)
	}
}

func (u *unapplied) bytes() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.through(math.MaxUint64)
}

// through is the size of those up to an entry. It needs the lock.
func (u *unapplied) through(last uint64) (bytes int) {
	u.lots = slices.DeleteFunc(u.lots, func(l lot) bool { return l.through <= u.etcd.AppliedIndex() })
	for _, l := range u.lots {
		if l.through <= last {
			bytes += l.bytes
		}
	}
	return bytes
}

// tooMany counts only the entries up to one.
func (u *unapplied) tooMany(last uint64) bool {
	if !u.full.Load() {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.full.Store(u.through(math.MaxUint64) > fewUnapplied)
	return u.through(last) > fewUnapplied
}

// refuses reports whether a leader's message is to be dropped, as if it were lost. Only committed entries count,
// since the rest may need this very message in order to be applied.
func (u *unapplied) refuses(m *raftpb.Message) bool {
	return u.full.Load() && m.GetType() == raftpb.MsgApp && len(m.Entries) > 0 && u.tooMany(u.etcd.CommittedIndex())
}

// awaitRoom holds a proposal, at the member that takes it and at the leader.
func (u *unapplied) awaitRoom(ctx context.Context) error {
	return pace.Poll(ctx, func() (bool, error) { return !u.tooMany(math.MaxUint64), nil })
}
