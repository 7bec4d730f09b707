package member

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// lastEntriesWait lets the old leader's last entries reach its heir, which can't win without them.
const lastEntriesWait = 30 * time.Millisecond

// lullWait bounds each wait for the leader to have sent every entry: before it steps down, and after.
const lullWait = 400 * time.Millisecond

// succeed has a voter campaign at once, to follow a leader that has stepped down.
var succeed = rpc.New[succession, rpc.None]("peer/succeed", pki.Member)

type succession struct {
	peerRef
	// Term is the one that the old leader led.
	Term fleet.Term `json:"term"`
}

// handOver steps down, and only then has the heir campaign. Raft's own transfer does it the other way
// round: its voters drop their loyalty while the old leader can still confirm reads, which the gate's
// window (rule 8) does not allow for.
func (m *member) handOver(ctx context.Context, req api.HandOverRequest) (none rpc.None, err error) {
	if err := m.expectLeader(req.Identity); err != nil {
		return none, err
	}
	heir, ok := m.node.membership().Find(req.To)
	if !ok || heir.Learner || heir.ID == m.Identity.Member {
		return none, fleet.Refuse(fleet.Mismatch, "member %s is not another voter", req.To)
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	led := raftStatus()
	if led.RaftState != raft.StateLeader {
		return none, fleet.Refuse(fleet.NotLeader, "member %s does not lead", req.Identity.Member)
	}
	if poll(ctx, func() (bool, error) { return raftStatus().Progress[uint64(req.To)].Match >= led.GetCommit(), nil }) != nil {
		return none, fleet.Refuse(fleet.Behind, "member %s has not reached entry %d", req.To, led.GetCommit())
	}
	awaitLull(ctx, req.To)
	// Any message from a later term deposes a leader.
	if err := m.node.tell(ctx, req.To, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(led.GetTerm() + 1)}); err != nil {
		return none, err
	}
	if err := poll(ctx, func() (bool, error) { return raftStatus().GetTerm() > led.GetTerm(), nil }); err != nil {
		return none, err
	}
	m.awaitLastEntries(ctx)
	sleep(ctx, lastEntriesWait)
	if _, err := succeed.Call(ctx, m.peers, peerAddress(heir), succession{peerRef{m.Identity.UID, req.To}, fleet.Term(led.GetTerm())}); err != nil {
		return none, err
	}
	if err := poll(ctx, func() (bool, error) { return raftStatus().Lead != raft.None && m.node.Lead() == raftStatus().Lead, nil }); err != nil {
		return none, err
	}
	if leader := fleet.MemberID(m.node.Lead()); leader != req.To {
		return none, fleet.Refuse(fleet.Behind, "member %s was elected, not %s", leader, req.To)
	}
	return none, nil
}

// awaitLull waits until the leader has synced, and so has sent, all that it owes its heir. What is left
// when it steps down goes out only after another sync, and if the other voters get that first, the heir
// loses. A busy leader has no lull, and goes on without one.
func awaitLull(ctx context.Context, heir fleet.MemberID) {
	ctx, cancel := context.WithTimeout(ctx, lullWait)
	defer cancel()
	_ = poll(ctx, func() (bool, error) {
		status := raftStatus()
		return status.Progress[status.ID].Match+1 >= status.Progress[uint64(heir)].Next, nil
	})
}

// awaitLastEntries waits until a leader that has stepped down has sent what it still had. etcd names no
// leader once its loop has taken that batch, and sends it after one more sync.
func (m *member) awaitLastEntries(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lullWait)
	defer cancel()
	_ = poll(ctx, func() (bool, error) { return fleet.MemberID(m.node.Lead()) != m.Identity.Member, nil })
	m.disk.mu.Lock()
	sync := m.disk.syncs.mean
	m.disk.mu.Unlock()
	sleep(ctx, 2*sync)
}

// campaign names the old leader's term, so that Raft drops the request if it comes late.
func (m *member) campaign(ctx context.Context, req succession) (none rpc.None, err error) {
	if err := m.expectPeer(req.peerRef); err != nil {
		return none, err
	}
	return none, m.node.tell(ctx, m.Identity.Member, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(uint64(req.Term))})
}
