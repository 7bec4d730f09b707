package member

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/pace"
	"requorum/internal/wire/rpc"
)

// transferWait bounds how long writes wait for a hand-over. It allows for a leader whose syncs take most of a second.
const transferWait = 3 * time.Second

// handOver is Raft's own transfer, once the heir has caught up. Proposals wait for the new leader. Raft
// would drop them, and take them again if the transfer is slow, so that the heir lacks an entry and loses.
func (m *member) handOver(ctx context.Context, req message.HandOverRequest) (none rpc.None, err error) {
	if req.Ignore != 0 {
		return none, m.ignoreLeader(ctx, req.Identity, req.Ignore)
	}
	if err := m.expectLeader(req.Identity); err != nil {
		return none, err
	}
	heir, ok := m.node.membership().Find(req.To)
	if !ok || heir.Learner || heir.ID == m.node.id() {
		return none, fleet.Refuse(fleet.Mismatch, "member %s is not another voter", req.To)
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	led := raftStatus()
	if led.RaftState != raft.StateLeader {
		return none, fleet.Refuse(fleet.NotLeader, "member %s does not lead", req.Identity.Member)
	}
	if pace.Poll(ctx, func() (bool, error) { return raftStatus().Progress[uint64(req.To)].Match >= led.GetCommit(), nil }) != nil {
		return none, fleet.Refuse(fleet.Behind, "member %s has not reached entry %d", req.To, led.GetCommit())
	}
	defer m.node.port.holdProposals()()
	ctx, stop := context.WithTimeout(ctx, transferWait)
	defer stop()
	if pace.Poll(ctx, func() (bool, error) {
		now := raftStatus()
		if now.GetTerm() > led.GetTerm() {
			return now.Lead != raft.None && m.node.Lead() == now.Lead, nil
		} else if now.LeadTransferee != raft.None {
			return false, nil
		}
		m.node.port.ticks.stir() // Raft drops proposals until it gives the transfer up
		// It names the term, so that Raft drops it if this member no longer leads in that one.
		return false, m.node.tell(ctx, req.To, &raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), Term: new(led.GetTerm())})
	}) != nil {
		return none, fleet.Refuse(fleet.Behind, "member %s did not take over", req.To)
	}
	if leader := fleet.MemberID(m.node.Lead()); leader != req.To {
		return none, fleet.Refuse(fleet.Behind, "member %s was elected, not %s", leader, req.To)
	}
	return none, nil
}
