package etcdhooks

import (
	"context"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft is a server's Raft node, which Renumber can replace while the server runs.
type Raft struct {
	replaceable
	server    *etcdserver.EtcdServer
	transport *rafthttp.Transport
	// committing is shared by the calls that can move the commit index. A snapshot holds it alone.
	committing sync.RWMutex
}

// ReplaceableRaft wraps the server's Raft node. Only UseBackend may have wrapped the transport.
func ReplaceableRaft(s *etcdserver.EtcdServer) *Raft {
	slot, r := RaftNode(s), &Raft{server: s, transport: stockTransport(s)}
	r.served = &oneNode{*slot, make(chan struct{})}
	r.now.Store(r.served)
	*slot = r
	return r
}

// replaceable passes each call to the newest node.
type replaceable struct {
	now atomic.Pointer[oneNode]
	// served is the one that etcd's loop last waited for. Only that loop uses it.
	served *oneNode
}

type oneNode struct {
	raft.Node
	// left is closed when etcd's loop has turned to the next.
	left chan struct{}
}

// replace returns when etcd's loop has done with the old node.
func (r *replaceable) replace(ctx context.Context, next raft.Node) error {
	old := r.now.Swap(&oneNode{next, make(chan struct{})})
	// The loop wakes for the answer to a heartbeat of a past term, and finds no such peer to send it to.
	const nobody, pastTerm = uint64(1), uint64(1)
	_ = old.Step(ctx, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(nobody), Term: new(pastTerm)}) // or else at its next tick
	select {
	case <-old.left:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *replaceable) Ready() <-chan raft.Ready {
	if now := r.now.Load(); now != r.served {
		r.served.Stop()
		close(r.served.left)
		r.served = now
	}
	return r.served.Ready()
}

func (r *replaceable) Advance() { r.served.Advance() }

// Status asks again if the node was replaced meanwhile, since one that has stopped says nothing.
func (r *replaceable) Status() raft.Status {
	for {
		asked := r.now.Load()
		if status := asked.Status(); asked == r.now.Load() {
			return status
		}
	}
}

func (r *replaceable) Tick()                              { r.now.Load().Tick() }
func (r *replaceable) Stop()                              { r.now.Load().Stop() }
func (r *replaceable) ReportUnreachable(id uint64)        { r.now.Load().ReportUnreachable(id) }
func (r *replaceable) Campaign(ctx context.Context) error { return r.now.Load().Campaign(ctx) }

func (r *replaceable) ForgetLeader(ctx context.Context) error { return r.now.Load().ForgetLeader(ctx) }

func (r *replaceable) Propose(ctx context.Context, data []byte) error {
	return r.now.Load().Propose(ctx, data)
}

func (r *replaceable) ProposeConfChange(ctx context.Context, c raftpb.ConfChangeI) error {
	return r.now.Load().ProposeConfChange(ctx, c)
}

func (r *replaceable) ApplyConfChange(c raftpb.ConfChangeI) *raftpb.ConfState {
	return r.now.Load().ApplyConfChange(c)
}

func (r *replaceable) Step(ctx context.Context, m *raftpb.Message) error {
	return r.now.Load().Step(ctx, m)
}

func (r *replaceable) TransferLeadership(ctx context.Context, lead, transferee uint64) {
	r.now.Load().TransferLeadership(ctx, lead, transferee)
}

func (r *replaceable) ReadIndex(ctx context.Context, request []byte) error {
	return r.now.Load().ReadIndex(ctx, request)
}

func (r *replaceable) ReportSnapshot(id uint64, status raft.SnapshotStatus) {
	r.now.Load().ReportSnapshot(id, status)
}
