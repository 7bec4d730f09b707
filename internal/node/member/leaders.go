package member

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// leaderPoll is for a leader that Raft loses and finds again before etcd sees either.
const leaderPoll = 100 * time.Millisecond

// office is a term and its leader.
type office struct {
	leader fleet.MemberID
	term   fleet.Term
	// self is this member in that term.
	self fleet.MemberID
}

// led is what etcd knows of its leader.
type led interface {
	Lead() uint64
	// Term is that of the last entry applied.
	Term() uint64
	LeaderChangedNotify() <-chan struct{}
}

// leaders knows where proposals go. It asks Raft only when the leader or the term may have changed.
type leaders struct {
	etcd led
	last atomic.Pointer[office]
	// heard is the term of the last message from a leader.
	heard atomic.Uint64
	// latest is the highest that heard has been. It is raised before Raft has the message.
	latest atomic.Uint64
}

// await returns the leader once there is one.
func (l *leaders) await(ctx context.Context, node raft.Node) (office, error) {
	if o := l.last.Load(); o != nil && uint64(o.leader) == l.etcd.Lead() && uint64(o.term) >= max(l.etcd.Term(), l.heard.Load()) {
		return *o, nil
	}
	for {
		elected, status := l.etcd.LeaderChangedNotify(), node.Status()
		if status.Lead != raft.None {
			o := office{fleet.MemberID(status.Lead), fleet.Term(status.GetTerm()), fleet.MemberID(status.ID)}
			l.last.Store(&o)
			return o, nil
		}
		select {
		case <-elected:
		case <-time.After(leaderPoll):
		case <-ctx.Done():
			return office{}, ctx.Err()
		}
	}
}

// leads reports whether this member led when a proposal last asked.
func (l *leaders) leads() bool {
	o := l.last.Load()
	return o != nil && o.leader == o.self
}

func (l *leaders) hear(m *raftpb.Message) {
	kind := m.GetType()
	if kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap {
		l.heard.Store(m.GetTerm())
		for was := l.latest.Load(); was < m.GetTerm(); was = l.latest.Load() {
			l.latest.CompareAndSwap(was, m.GetTerm())
		}
	}
}
