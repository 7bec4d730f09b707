package member

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
)

// offer borrows a type that Raft drops when it comes from a peer.
const offer = raftpb.MsgSnapStatus

// ownCount is the context of the heartbeat in which a follower tells its own Raft of a commit. The answer goes nowhere.
var ownCount = []byte("counted")

func answersOwnCount(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(m.Context, ownCount)
}

// offers stands before Raft, so that a write takes no longer at a follower than at the leader (rule 22).
type offers struct {
	raft.Node
	node *node
	send func([]*raftpb.Message)
	// changed is the last entry of the last save with a change of members.
	changed atomic.Uint64
	// highest is raised before an offer leaves.
	highest atomic.Pointer[fleet.Position]

	leading sync.Mutex
	// proposers are the followers that wait for an entry of their own, each with its last offer.
	proposers map[fleet.MemberID]fleet.Position

	following sync.Mutex
	tally     gate.Tally
}

// interposeOffers must be called before the server starts.
func (n *node) interposeOffers(slot *raft.Node, transport *rafthttp.Transporter) {
	o := &n.offers
	o.Node, o.node, o.send, o.proposers = *slot, n, (*transport).Send, map[fleet.MemberID]fleet.Position{}
	o.highest.Store(new(fleet.Position))
	*slot, *transport = o, tallying{*transport, o}
}

func (o *offers) Step(ctx context.Context, m *raftpb.Message) error {
	kind, from := m.GetType(), fleet.MemberID(m.GetFrom())
	if kind == offer {
		o.count(&o.tally.Offered, from, m)
		return nil
	}
	if kind == raftpb.MsgReadIndex {
		o.afterOffered(func(ctx context.Context) error { return o.Node.Step(ctx, m) })
		return nil
	}
	err := o.Node.Step(ctx, m)
	if kind == raftpb.MsgAppResp {
		o.make()
	} else if kind == raftpb.MsgProp && from != o.node.id() {
		o.leading.Lock()
		defer o.leading.Unlock()
		if _, waits := o.proposers[from]; !waits {
			o.proposers[from] = fleet.Position{}
		}
	}
	return err
}

func (o *offers) ReadIndex(_ context.Context, request []byte) error {
	o.afterOffered(func(ctx context.Context) error { return o.Node.ReadIndex(ctx, request) })
	return nil
}

// afterOffered holds back one of Raft's own reads, which takes the leader's commit index to cover every answered write.
func (o *offers) afterOffered(read func(context.Context) error) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), livegate.BarrierLife)
		defer cancel()
		if o.node.awaitOffered(ctx) == nil {
			_ = read(ctx) // etcd asks again
		}
	}()
}

// Advance is where a leader counts its own save.
func (o *offers) Advance() {
	o.Node.Advance()
	o.make()
}

// make sends each proposer an offer, if there is a new one for it.
func (o *offers) make() {
	o.leading.Lock()
	defer o.leading.Unlock()
	if len(o.proposers) == 0 {
		return
	}
	applied := position(o.node.Term(), o.node.AppliedIndex())
	status := o.Status()
	r := gate.Replication{
		Applied: applied, Leader: fleet.MemberID(status.ID), Term: fleet.Term(status.GetTerm()), Commit: fleet.Index(status.GetCommit()),
		Synced: map[fleet.MemberID]fleet.Index{}, Changed: fleet.Index(o.changed.Load()),
	}
	for id, progress := range status.Progress { // which only a leader has
		if !progress.IsLearner {
			r.Synced[fleet.MemberID(id)] = fleet.Index(progress.Match)
		}
	}
	for to, last := range o.proposers {
		next := r.Offer(to)
		if next.Compare(*o.highest.Load()) > 0 {
			o.highest.Store(&next)
		}
		if next.Compare(last) > 0 {
			o.proposers[to] = next
			o.send([]*raftpb.Message{{Type: offer.Enum(), From: &status.ID, To: new(uint64(to)), Term: new(uint64(next.Term)), Index: new(uint64(next.Index))}})
		}
		if uint64(max(next.Index, r.Commit))+1 >= status.Progress[uint64(to)].Next { // it has been sent no later entry
			delete(o.proposers, to)
		}
	}
}

// count notes an offer or an acknowledgement in its place in the tally, and tells Raft of what they commit.
func (o *offers) count(place *fleet.Position, leader fleet.MemberID, m *raftpb.Message) {
	o.following.Lock()
	*place = position(m.GetTerm(), m.GetIndex())
	commit, news := o.tally.Commit()
	o.following.Unlock()
	// A heartbeat would bring back a leader that Raft has been told to forget.
	if news && uint64(commit.Index) > o.node.CommittedIndex() && o.node.Lead() == uint64(leader) {
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(commit.Term)), Commit: new(uint64(commit.Index)), Context: ownCount}
		_ = o.node.tell(context.Background(), leader, heartbeat) // or the leader will say so
	}
}

// tallying sees each acknowledgement as it leaves, which is after the mirrors have its entries.
type tallying struct {
	rafthttp.Transporter
	offers *offers
}

func (t tallying) Send(messages []*raftpb.Message) {
	t.Transporter.Send(messages)
	for _, m := range messages {
		if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
			t.offers.count(&t.offers.tally.Acknowledged, fleet.MemberID(m.GetTo()), m)
		}
	}
}

// awaitOffered returns when a leader has applied all that its followers may have told their clients of, or an entry of a later term.
func (n *node) awaitOffered(ctx context.Context) error {
	for {
		elected, offered := n.LeaderChangedNotify(), *n.offers.highest.Load()
		if uint64(offered.Term) != n.Term() || uint64(offered.Index) <= n.AppliedIndex() {
			return nil
		}
		select {
		case <-n.ApplyWait(n.AppliedIndex() + 1):
		case <-elected:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
