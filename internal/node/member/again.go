package member

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/storage"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/member/proposing"
)

// proposeAgain repeats each proposal that an election or a recovery has lost (rule 20). Its client would otherwise
// wait for a time-out, and not know the outcome then.
func (m *member) proposeAgain(ctx context.Context) {
	for {
		// A term's first entry is announced while it is being applied.
		begun, changed := m.node.FirstCommitInTermNotify(), m.gate.Changed()
		if m.node.awaitApplied(ctx, fleet.Index(m.node.CommittedIndex())) != nil {
			return
		}
		terms := m.node.Terms()
		for _, lost := range m.node.port.takeLost(terms, m.gate.Shut() == nil) {
			if m.node.isAwaited(lost.data) {
				go m.node.repeat(lost)
			}
		}
		m.vouchForTerm(ctx)
		select {
		case <-begun:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// takeLost returns, once, the proposals that are lost unless they have been applied by now. A tenant's write waits for an open gate.
func (p *raftPort) takeLost(terms gate.Terms, open bool) (lost []proposal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, old := range p.proposals {
		if old.sent.Lost(terms) && old.ctx.Err() == nil && (open || !ofTenant(old.ctx)) {
			lost = append(lost, *old)
			old.forget()
		}
	}
	return lost
}

// sawSnapshot must be called before a snapshot is installed.
func (p *raftPort) sawSnapshot() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, old := range p.proposals {
		if !old.parked {
			old.sent = old.sent.AfterSnapshot()
		}
	}
}

// repeat fails the proposal if it no longer passes its last check, as when its login has ended.
func (n *node) repeat(lost proposal) {
	if earlier, noted := lost.ctx.Value(proposedTwice{}).(*lostProposals); noted && lost.handed {
		earlier.add(lost.sent) // first, since the lost one can contradict that failure too
	}
	err := proposing.CheckLast(lost.ctx)
	if err == nil {
		_ = n.port.propose(lost.ctx, lost.data) // its proposer then times out, as it would have
		return
	}
	var request pb.InternalRaftRequest
	_ = proto.Unmarshal(lost.data, &request) // etcd made it
	etcdhooks.Proposers(n.EtcdServer).Trigger(request.GetHeader().GetID(), &apply.Result{Err: err})
}

// isAwaited reports whether a proposal of this member's is known not to have been applied.
func (n *node) isAwaited(proposal []byte) bool {
	return awaited(proposal, etcdhooks.Proposers(n.EtcdServer).IsRegistered, n.Backend().Size(), n.Cfg.QuotaBackendBytes)
}

// awaited goes by whether the proposer still waits. But etcd applies a write that crosses the quota, and
// tells its proposer only once the alarm is committed, so nothing is known of one that may have crossed it.
func awaited(proposal []byte, waits func(id uint64) bool, databaseBytes, quota int64) bool {
	var request pb.InternalRaftRequest
	if proto.Unmarshal(proposal, &request) != nil {
		return false
	}
	var charged any
	switch {
	case request.Put != nil:
		charged = request.Put
	case request.Txn != nil:
		charged = request.Txn
	case request.LeaseGrant != nil:
		charged = request.LeaseGrant
	}
	crosses := charged != nil && databaseBytes+int64(new(storage.BackendQuota).Cost(charged)) >= quota
	return !crosses && waits(request.GetHeader().GetID())
}
