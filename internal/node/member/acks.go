package member

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/mirrored"
)

// mirrorWait is what acks needs of a member's mirrors.
type mirrorWait interface {
	Newest() (_ mirrored.Mark, owed bool)
	Await(context.Context, mirrored.Mark) error
}

// acks stands in for the transport, for a follower's acknowledgements. It holds each until the mirrors
// have what it acknowledges (rule 12), and drops those that tell the leader nothing.
type acks struct {
	rafthttp.Transporter
	mirrors mirrorWait
	// generation is the one that the member takes part in, or zero.
	generation func() fleet.Generation
	// last is the acknowledgement whose first repeat is dropped. Raft's loop alone uses it.
	last *raftpb.Message

	mu sync.Mutex
	// held has the latest acknowledgement for each save. A goroutine sends them while there are any.
	held []heldAck
}

type heldAck struct {
	*raftpb.Message
	needs mirrored.Mark
}

// Send is called by Raft's loop, which saves a follower's entries first.
func (a *acks) Send(messages []*raftpb.Message) {
	a.Transporter.Send(slices.DeleteFunc(slices.Clone(messages), func(m *raftpb.Message) bool {
		if answersOwnCount(m) {
			return true
		}
		if m.GetType() == raftpb.MsgHeartbeatResp {
			a.last = nil
		}
		return m.GetType() == raftpb.MsgAppResp && (a.repeats(m) || a.hold(m))
	}))
}

// repeats finds the answer to a leader's word that entries are committed, which is a quarter of all that
// Raft sends for a write. A leader that lacks the first asks again after a heartbeat, and is then answered.
func (a *acks) repeats(m *raftpb.Message) bool {
	last := a.last
	a.last = nil
	if m.GetReject() {
		return false
	}
	if last != nil && last.GetTo() == m.GetTo() && last.GetTerm() == m.GetTerm() && last.GetIndex() == m.GetIndex() {
		return true
	}
	a.last = m
	return false
}

// hold reports false if the acknowledgement may leave now.
func (a *acks) hold(m *raftpb.Message) bool {
	mark, owed := a.mirrors.Newest()
	if !owed {
		return !a.stands(m)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	n := len(a.held)
	if n > 0 && a.held[n-1].needs == mark {
		a.held[n-1].Message = m
		return true
	}
	a.held = append(a.held, heldAck{m, mark})
	if n == 0 {
		go a.release(mark)
	}
	return true
}

// stands must be asked after the mirrors. A freeze ends the wait for them, and shuts the member's generation first.
func (a *acks) stands(m *raftpb.Message) bool {
	return fleet.Term(m.GetTerm()).Generation() == a.generation()
}

func (a *acks) release(next mirrored.Mark) {
	for next != 0 {
		_ = a.mirrors.Await(context.Background(), next) // the context never ends
		a.mu.Lock()
		m := a.held[0].Message
		a.held, next = slices.Delete(a.held, 0, 1), 0
		if len(a.held) > 0 {
			next = a.held[0].needs
		}
		a.mu.Unlock()
		if a.stands(m) {
			a.Transporter.Send([]*raftpb.Message{m})
		}
	}
}
