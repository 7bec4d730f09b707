package member

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// keepsTerms is put in the vote of a leader's heartbeats, which Raft never reads. It says that this leader logs a change
// with a login only in the term that it names. One of release 9e8158b would pass that on, or log it in a later term.
const keepsTerms = 1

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
	// heard is the term of the last message from a leader, and marked that of the last heartbeat with keepsTerms.
	heard, marked atomic.Uint64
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

func (l *leaders) hear(m *raftpb.Message) {
	kind := m.GetType()
	if kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap {
		l.heard.Store(m.GetTerm())
		for was := l.latest.Load(); was < m.GetTerm(); was = l.latest.Load() {
			l.latest.CompareAndSwap(was, m.GetTerm())
		}
	}
	if kind == raftpb.MsgHeartbeat && m.GetVote() == keepsTerms {
		l.marked.Store(m.GetTerm())
	}
}

// keepsTerm reports whether another member is known to keep to its term, as the leader of that one.
func (l *leaders) keepsTerm(o office) bool { return l.marked.Load() == uint64(o.term) }

func markHeartbeats(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetType() == raftpb.MsgHeartbeat {
			m.Vote = new(uint64(keepsTerms))
		}
	}
}
