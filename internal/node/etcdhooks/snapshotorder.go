package etcdhooks

import (
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft takes a snapshot's membership the moment that it hears of it. If etcd's applier is behind, it then applies
// older changes on top of that. Raft is left with the wrong voters, or with none, and then it panics.

// Step holds a snapshot back until the server has applied all that it has committed.
func (r *Raft) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgSnap {
		return r.stepSnapshot(ctx, m)
	}
	if m.GetType() != raftpb.MsgProp { // which commits nothing, and may wait for a leader
		r.committing.RLock()
		defer r.committing.RUnlock()
	}
	return r.replaceable.Step(ctx, m)
}

// Advance can commit too, since a leader counts its own save there.
func (r *Raft) Advance() {
	r.committing.RLock()
	defer r.committing.RUnlock()
	r.replaceable.Advance()
}

func (r *Raft) stepSnapshot(ctx context.Context, m *raftpb.Message) error {
	applied := ConsistentIndex(r.server).ConsistentIndex() // ApplyWait knows nothing of what was applied before the boot
	for {
		r.committing.Lock()
		commit := r.Status().GetCommit()
		if commit <= applied || m.GetSnapshot().GetMetadata().GetIndex() <= commit { // Raft ignores one that is no news
			defer r.committing.Unlock()
			return r.replaceable.Step(ctx, m)
		}
		r.committing.Unlock()
		select {
		case <-r.server.ApplyWait(commit):
			applied = commit
		case <-r.server.StoppingNotify():
			return raft.ErrStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
