package member

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keystore"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/member/relay"
	"requorum/internal/node/orphans"
	"requorum/internal/node/pace"
	"requorum/internal/node/peerlink"
	"requorum/internal/node/sums"
	"requorum/internal/node/tickets"
	"requorum/internal/wire/api"
)

// snapshotGap is more entries than are applied between two reads of an index, and fewer than make etcd refuse a proposal.
const snapshotGap = 4000

// node is the etcd server, in Requorum's terms.
type node struct {
	*etcdserver.EtcdServer
	tickets tickets.Table
	raft    *etcdhooks.Raft
	// self changes its generation when the member is carried, and its ID too when it rejoins.
	self atomic.Pointer[fleet.Identity]
	sums *sums.Guard
	// store is the one that the server's KV wraps.
	store     *keystore.Store
	orphans   orphans.Leases
	bound     leases.Bound
	copy      relay.Copy
	standby   standbyWatch
	alarmAges alarmAges
	limiter   *liveintake.Limiter
	// voter stays false until the server is set, so the gate asks nothing else before then.
	voter atomic.Bool
	// rejoined is as in gate.View.
	rejoined atomic.Bool
	// full is set while it is the only voter and a mirror is full.
	full atomic.Bool
	// compared is set once the comparison after its start has ended.
	compared atomic.Bool
	// trusted is set while a copy that was compared before it rejoined is compared again. That holds back its vote, and not its gate.
	trusted atomic.Bool
	// sweeping is set if its last comparison found the same history, and a compaction kept it from comparing the keys.
	sweeping atomic.Bool
	// kept is how many entries are kept for others. It only grows, and the applier passes it on to etcd.
	kept atomic.Uint64
	// markDue asks the applier for a snapshot mark in the log.
	markDue  atomic.Bool
	raftTerm termReader
	port     raftPort
	offers   offers
	links    *peerlink.Transport
	// barredByNotes is set if a release before 0.1 barred this member.
	barredByNotes bool
	// disputed is the generation that an operator has said is in dispute.
	disputed atomic.Uint64
}

func (n *node) identity() fleet.Identity { return *n.self.Load() }
func (n *node) id() fleet.MemberID       { return n.self.Load().Member }

func (n *node) Voter() bool     { return n.voter.Load() }
func (n *node) HasLeader() bool { return n.Lead() != raft.None && !n.port.frozen() }
func (n *node) leads() bool     { return n.Lead() == uint64(n.id()) }

func (n *node) View() gate.View {
	v := gate.View{Rejoined: n.rejoined.Load(), Voter: n.Voter(), Full: n.full.Load(), Uncompared: !n.compared.Load() && !n.trusted.Load()}
	v.Rejoined = v.Rejoined || n.rejoined.Load() // each of the two is set before the other is cleared
	if v.Voter || v.Rejoined {
		v.Leader, v.Barred, v.Frozen = n.HasLeader(), n.Barred(), n.port.frozen()
	}
	v.Standby = n.standby.load()
	v.Generation = n.identity().Generation() // after Frozen: a thaw comes after the change
	v.Now = api.Now()                        // last, so that no wait comes between it and its use
	return v
}

// Terms is asked for each reply and event. Only a later leader can make Raft apply what is not committed, so until
// one is heard Raft is not asked again.
func (n *node) Terms() gate.Terms {
	applied, current := n.Term(), n.raftTerm.term.Load()
	if current != applied || n.port.leaders.latest.Load() > applied {
		current = n.raftTerm.read()
	}
	return gate.Terms{Applied: fleet.Term(applied), Current: fleet.Term(current)}
}

// CommitNothing commits a request for the alarms. It changes nothing, needs no user, and no alarm stops it.
func (n *node) CommitNothing(ctx context.Context) error {
	_, err := n.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_GET})
	return err
}

// followSnapshot proposes an entry if the last thing applied was a snapshot. etcd counts that only with
// the next entry. Until then it takes itself to be far behind and refuses to propose one, for good if the cluster is idle.
func (n *node) followSnapshot(ctx context.Context) {
	if !n.HasLeader() || etcdhooks.ConsistentIndex(n.EtcdServer).ConsistentIndex() <= n.AppliedIndex()+snapshotGap {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peering.TellWait)
	defer cancel()
	nothing, _ := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, Alarm: &pb.AlarmRequest{}}) // it has no field that can fail
	_ = n.port.Propose(ctx, nothing)                                                                             // or at the next beat
}

// Barrier returns when an entry that is proposed now is applied, and known to be committed.
func (n *node) Barrier(ctx context.Context) error {
	for {
		if err := n.CommitNothing(ctx); err != nil || n.Terms().Committed() {
			return err
		}
	}
}

// termReader lets the writes of one batch share a question to Raft.
type termReader struct {
	begun atomic.Uint64
	mu    sync.Mutex
	term  atomic.Uint64
}

// read returns Raft's term as of some time after the call.
func (r *termReader) read() uint64 {
	before := r.begun.Load()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.begun.CompareAndSwap(before, before+1) {
		r.term.Store(raftStatus().GetTerm())
	}
	return r.term.Load()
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
	m.From, m.To = new(uint64(from)), new(uint64(n.id()))
	return n.port.step(ctx, m)
}

// runningRaft is the process's one Raft node, from etcd's start on.
var runningRaft raft.Node

func raftStatus() raft.Status { return runningRaft.Status() }

// awaitSaved returns Raft's state once the entry at index is committed and in the synced log. Raft
// calls an entry applied when etcd's loop asks for the next batch, which it does after the sync.
func awaitSaved(ctx context.Context, index uint64) (status raft.Status, err error) {
	err = pace.Poll(ctx, func() (bool, error) {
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
	return pace.Poll(ctx, func() (bool, error) {
		if n.HasLeader() || !slices.Equal(n.membership().Voters(), []fleet.MemberID{n.id()}) {
			return true, nil
		}
		return false, n.tell(ctx, n.id(), &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
	})
}
