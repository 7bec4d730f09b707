package member

import (
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A backlog is sent again no sooner than firstRepeat, which is a heartbeat, and then ever later.
	firstRepeat, latestRepeat = 100 * time.Millisecond, time.Second
	// bulky is the size from which a repeat costs more than the heartbeat that it would wait for.
	bulky = 16 << 10
)

// repeats bounds how often a leader sends the same entries. While Raft probes a follower, it sends the
// backlog again for each answer to a heartbeat, and when a partition ends those come by the dozen.
// To Raft, a repeat that is held back is a lost message: the next answer brings another.
type repeats struct {
	mu   sync.Mutex
	last map[uint64]backlog
}

// backlog is the last bulky append that a follower was sent.
type backlog struct {
	term, after uint64
	sent        time.Time
	wait        time.Duration
}

// without returns the messages that are to be sent now.
func (r *repeats) without(messages []*raftpb.Message, now time.Time) []*raftpb.Message {
	if !slices.ContainsFunc(messages, isBulky) {
		return messages
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last == nil {
		r.last = map[uint64]backlog{}
	}
	maps.DeleteFunc(r.last, func(_ uint64, b backlog) bool { return now.Sub(b.sent) > 2*latestRepeat })
	return slices.DeleteFunc(slices.Clone(messages), func(m *raftpb.Message) bool {
		if !isBulky(m) {
			return false
		}
		next := backlog{m.GetTerm(), m.GetIndex(), now, firstRepeat}
		if last := r.last[m.GetTo()]; last.term == next.term && last.after == next.after {
			if now.Sub(last.sent) < last.wait {
				return true
			}
			next.wait = min(2*last.wait, latestRepeat)
		}
		r.last[m.GetTo()] = next
		return false
	})
}

func isBulky(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgApp {
		return false
	}
	const perEntry = 16
	size := 0
	for _, e := range m.GetEntries() {
		size += len(e.GetData()) + perEntry
		if size >= bulky {
			return true
		}
	}
	return false
}
