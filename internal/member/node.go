package member

import (
	"context"
	"errors"
	"expvar"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/metadata"

	"requorum/internal/fleet"
)

// node is the etcd server, in Requorum's terms.
type node struct {
	*etcdserver.EtcdServer
	self fleet.MemberID
	// voter stays false until the server is set, so the gate asks nothing else before then.
	voter    atomic.Bool
	raftTerm termReader
}

func (n *node) Voter() bool     { return n.voter.Load() }
func (n *node) HasLeader() bool { return n.Lead() != raft.None }
func (n *node) leads() bool     { return n.Lead() == uint64(n.self) }

// Barrier commits a request for the alarms. It changes nothing, needs no user, and no alarm stops it.
func (n *node) Barrier(ctx context.Context) error {
	for {
		if _, err := n.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET}); err != nil || n.InTerm() {
			return err
		}
	}
}

// InTerm reports whether the last entry applied is of Raft's current term. If not, what was applied
// may never have been committed: a leader that takes this process for its successor on a moved
// volume sends that one's commit index, and Raft applies its own old tail up to it.
func (n *node) InTerm() bool {
	applied := n.Term()
	return applied == n.raftTerm.read()
}

// termReader lets the writes of one batch share a question to Raft.
type termReader struct {
	begun atomic.Uint64
	mu    sync.Mutex
	term  uint64
}

// read returns Raft's term as of some time after the call.
func (r *termReader) read() uint64 {
	before := r.begun.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.begun.CompareAndSwap(before, before+1) {
		r.term = raftStatus().GetTerm()
	}
	return r.term
}

// ReadIndex borrows the cheapest linearizable read. etcd looks for a user only after the read.
func (n *node) ReadIndex(ctx context.Context) error {
	_, err := n.MemberList(metadata.NewIncomingContext(ctx, nil), &pb.MemberListRequest{Linearizable: true})
	if errors.Is(err, auth.ErrUserEmpty) {
		return nil
	}
	return err
}

// membership is the one that this member has applied.
func (n *node) membership() fleet.Membership {
	var members fleet.Membership
	for _, m := range n.Cluster().Members() {
		members = append(members, fleet.Peer{ID: fleet.MemberID(m.ID), Learner: m.IsLearner, URLs: m.PeerURLs})
	}
	return members.Sorted()
}

// tell hands Raft a message as if it had come from a peer.
func (n *node) tell(ctx context.Context, from fleet.MemberID, m *raftpb.Message) error {
	m.From, m.To = new(uint64(from)), new(uint64(n.self))
	return n.Process(ctx, m)
}

// raftStatus is Raft's own state, which etcd publishes only as a variable of the process.
func raftStatus() raft.Status { return expvar.Get("raft.status").(expvar.Func)().(raft.Status) }

// awaitSaved returns Raft's state once the entry at index is committed and in the synced log. Raft
// calls an entry applied when etcd's loop asks for the next batch, which it does after the sync.
func awaitSaved(ctx context.Context, index uint64) (status raft.Status, err error) {
	err = poll(ctx, func() (bool, error) {
		status = raftStatus()
		return status.Applied >= index, nil
	})
	return status, err
}

// settle waits until the membership in the log is applied, as etcd's loop does for a member that
// doesn't lead. A sole voter then campaigns, which it would otherwise put off for 1 to 2 s.
func (n *node) settle(ctx context.Context) error {
	if _, err := awaitSaved(ctx, raftStatus().GetCommit()); err != nil {
		return err
	}
	return poll(ctx, func() (bool, error) {
		if n.HasLeader() || !slices.Equal(n.membership().Voters(), []fleet.MemberID{n.self}) {
			return true, nil
		}
		return false, n.tell(ctx, n.self, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	})
}
