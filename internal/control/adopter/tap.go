package adopter

import (
	"crypto/rand"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// A tap keeps so much of the log that the copy lacks: enough for a database's copying while its adoption has a turn,
// and otherwise for an election. Beyond that it leaves a gap, which a snapshot fills.
const backlogInTurn, backlog = 256 << 20, 16 << 20

// The copy is fed about so much at a time. etcd takes no proposal while 5,000 entries wait to be applied.
const batchBytes, batchEntries = 1 << 20, 2000

// tap puts an adoption.Tap between Raft's messages and the feed.
type tap struct {
	// news has a value once there may be more committed entries.
	news    chan struct{}
	hasTurn func() bool

	mu  sync.Mutex
	log adoption.Tap
	// begun is set once it knows where to begin. Until then the seats are silent.
	begun bool
	// oldCommit is the highest that a leader has sent with entries that it took.
	oldCommit fleet.Index
}

func newTap(hasTurn func() bool) *tap { return &tap{news: make(chan struct{}, 1), hasTurn: hasTurn} }

// begin does nothing the second time. With no term it begins wherever the leader is.
func (t *tap) begin(after fleet.Position) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.begun && after.Term != 0 {
		t.log = adoption.TapAfter(after)
	}
	t.begun = true
}

// answer returns a seat's reply, or nil. A seat grants every vote, since a majority of the real voters must too.
// With a nil tap it also takes every entry.
func (t *tap) answer(m *raftpb.Message) *raftpb.Message {
	reply := &raftpb.Message{From: m.To, To: m.From, Term: m.Term}
	a := adoption.Append{Term: fleet.Term(m.GetTerm()), Commit: fleet.Index(m.GetCommit())}
	switch m.GetType() {
	case raftpb.MsgPreVote:
		reply.Type = raftpb.MsgPreVoteResp.Enum()
	case raftpb.MsgVote:
		reply.Type = raftpb.MsgVoteResp.Enum()
	case raftpb.MsgHeartbeat:
		reply.Type, reply.Context = raftpb.MsgHeartbeatResp.Enum(), m.Context
		return t.step(a, reply)
	case raftpb.MsgApp:
		a.After, a.Entries = &fleet.Position{Term: fleet.Term(m.GetLogTerm()), Index: fleet.Index(m.GetIndex())}, entriesOf(m)
		reply.Type, reply.Index = raftpb.MsgAppResp.Enum(), new(uint64(a.End()))
		return t.step(a, reply)
	case raftpb.MsgSnap:
		at := m.GetSnapshot().GetMetadata()
		a.After, a.Commit, a.Snapshot = &fleet.Position{Term: fleet.Term(at.GetTerm()), Index: fleet.Index(at.GetIndex())}, fleet.Index(at.GetIndex()), true
		reply.Type, reply.Index = raftpb.MsgAppResp.Enum(), new(uint64(a.End()))
		return t.step(a, reply)
	case raftpb.MsgReadIndexResp:
		if t != nil { // a later attempt has asked in this seat's name
			return nil
		}
		reply.Type, reply.Index = raftpb.MsgAppResp.Enum(), m.Index
	default:
		return nil
	}
	if t != nil && t.isSealed() {
		return nil
	}
	return reply
}

// replies is answer, and for a nil tap also a question for the leader's commit index, which it will then agree to.
// The leader may have dropped the entries that such a seat lacks, and would send its snapshot to a port that is gone.
func (t *tap) replies(m *raftpb.Message) []*raftpb.Message {
	replies := listOf(t.answer(m))
	if t == nil && m.GetType() == raftpb.MsgHeartbeat && len(m.Context) == 0 { // the question sets off one that has a context
		replies = append(replies, &raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), From: m.To, To: m.From, Entries: []*raftpb.Entry{{Data: []byte(rand.Text())}}})
	}
	return replies
}

func listOf(m *raftpb.Message) []*raftpb.Message {
	if m == nil {
		return nil
	}
	return []*raftpb.Message{m}
}

// echo is the reply of a learner that is to be a silent voter. etcd promotes only one that keeps up, so it takes
// the entries that are committed already, for which its word counts for nothing.
func echo(m *raftpb.Message) *raftpb.Message {
	reply := &raftpb.Message{From: m.To, To: m.From, Term: m.Term}
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		reply.Type = raftpb.MsgHeartbeatResp.Enum()
	case raftpb.MsgApp, raftpb.MsgSnap:
		reply.Type, reply.Index = raftpb.MsgAppResp.Enum(), new(max(m.GetCommit(), m.GetSnapshot().GetMetadata().GetIndex()))
	default:
		return nil
	}
	return reply
}

func (t *tap) step(a adoption.Append, reply *raftpb.Message) *raftpb.Message {
	if t == nil {
		return reply
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.begun {
		return nil
	}
	before := t.log.Commit()
	answer := t.log.Step(a)
	if answer.Rejects {
		reply.Index, reply.Reject, reply.RejectHint = new(uint64(a.After.Index)), new(true), new(uint64(answer.Hint))
		return reply
	} else if !answer.Accepts {
		return nil
	}
	if a.After != nil {
		t.oldCommit = max(t.oldCommit, a.Commit)
	}
	if t.hasTurn() {
		t.log.Trim(0, backlogInTurn)
	} else {
		t.log.Trim(0, backlog)
	}
	if t.log.Commit() > before {
		t.wake()
	}
	return reply
}

func (t *tap) wake() {
	select {
	case t.news <- struct{}{}:
	default:
	}
}

func entriesOf(m *raftpb.Message) []adoption.Entry {
	entries := make([]adoption.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = adoption.Entry{Position: fleet.Position{Term: fleet.Term(e.GetTerm()), Index: fleet.Index(m.GetIndex()) + fleet.Index(i+1)}, Unsettles: true}
		if e.GetType() == raftpb.EntryNormal {
			entries[i].Data, entries[i].Unsettles = e.Data, changesUsers(requestIn(e.Data))
		}
	}
	return entries
}

// requestIn returns nil for an entry that concerns only the old members.
func requestIn(data []byte) *pb.InternalRaftRequest {
	return etcddb.Request(walfile.Entry{Kind: raftpb.EntryNormal, Payload: data})
}

func changesUsers(r *pb.InternalRaftRequest) bool {
	return r != nil && (r.AuthEnable != nil || r.AuthDisable != nil ||
		r.AuthUserAdd != nil || r.AuthUserDelete != nil || r.AuthUserChangePassword != nil || r.AuthUserGrantRole != nil || r.AuthUserRevokeRole != nil ||
		r.AuthRoleAdd != nil || r.AuthRoleDelete != nil || r.AuthRoleGrantPermission != nil || r.AuthRoleRevokePermission != nil)
}

// next returns some committed entries after one that the copy has, and forgets those before.
func (t *tap) next(after fleet.Index) []adoption.Entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.log.Trim(after, backlogInTurn)
	batch := t.log.Committed(after, batchBytes)
	return batch[:min(len(batch), batchEntries)]
}

// standing says whether the tap has heard a leader, whether it has a gap after an entry, and how many are committed since that.
func (t *tap) standing(after fleet.Index) (tapped, gap bool, lag fleet.Index) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.oldCommit != 0, t.log.Lacks(after), max(t.oldCommit, t.log.Commit(), after) - after
}

func (t *tap) seal() adoption.Seal {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.log.Seal()
}

func (t *tap) unseal() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.log.Unseal()
}

func (t *tap) isSealed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.log.Sealed()
}

func (t *tap) learn(applied fleet.Index) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.log.Learn(applied)
	t.wake()
}
