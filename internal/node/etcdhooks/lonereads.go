package etcdhooks

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// GuardLoneReads has a lone voter answer no read before it has applied an entry of its own term. Raft makes every other
// leader wait for that, but gives this one the commit index that it booted with, which may be behind. Call it before Start.
func GuardLoneReads(s *etcdserver.EtcdServer) {
	slot := RaftNode(s)
	*slot = loneReads{*slot, s.Term}
}

type loneReads struct {
	raft.Node
	appliedTerm func() uint64
}

// state reports whether there is no leader, and whether this node leads alone and may be behind. Raft would drop
// a read in the first case too, unless it had just elected itself.
func (n loneReads) state() (leaderless, behind bool) {
	s := n.Status()
	return s.Lead == raft.None, s.Lead == s.ID && len(s.Config.Voters.IDs()) == 1 && n.appliedTerm() < s.GetTerm()
}

func (n loneReads) ReadIndex(ctx context.Context, request []byte) error {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if leaderless, behind := n.state(); leaderless { // as a node that has stopped is
			return nil
		} else if !behind {
			return n.Node.ReadIndex(ctx, request)
		}
	}
	return ctx.Err()
}

// Step drops a learner's read, which it sends again.
func (n loneReads) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgReadIndex {
		if leaderless, behind := n.state(); leaderless || behind {
			return nil
		}
	}
	return n.Node.Step(ctx, m)
}
