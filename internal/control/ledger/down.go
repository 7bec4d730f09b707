package ledger

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/node/etcdhooks"
)

// verdicts is the operator's word on what is down. It only ends waits, and no rule rests on it.
type verdicts struct {
	down     atomic.Pointer[func(place.Holder) bool]
	missed   atomic.Pointer[func(fleet.OperatorID) bool]
	electing sync.Mutex
}

// Heed has the ledger ask down which operators and machines it should not wait for.
func (s *Store) Heed(down func(place.Holder) bool) { s.verdicts.down.Store(&down) }

// HeedMissed has the ledger ask missed which operators have fallen silent together with a place. That is this operator's own
// finding. It is no verdict, since a verdict takes most of the operators.
func (s *Store) HeedMissed(missed func(fleet.OperatorID) bool) { s.verdicts.missed.Store(&missed) }

// outnumbered reports whether the voters that are not missed are too few for a quorum. Raft takes longer to find that out.
func (s *Store) outnumbered() bool {
	missed, voters := s.verdicts.missed.Load(), s.Layout().Voters
	if missed == nil || len(voters) == 0 {
		return false
	}
	return len(slices.DeleteFunc(slices.Clone(voters), *missed)) < fleet.Majority(len(voters))
}

func (s *Store) isDown(h place.Holder) bool {
	down := s.verdicts.down.Load()
	return down != nil && (*down)(h)
}

func (s *Store) withoutDown(replies place.Replies) place.Replies {
	maps.DeleteFunc(replies, func(h place.Holder, _ place.Kept) bool { return s.isDown(h) })
	return replies
}

// rival is another replica that has asked for a vote or a pre-vote. standsIn is the term of a vote, and zero for a pre-vote.
type rival struct {
	detect.Candidate
	standsIn fleet.Term
}

// rivalWatch is a Raft node that keeps the last rival, until a leader is heard.
type rivalWatch struct {
	raft.Node
	last *atomic.Pointer[rival]
}

func (w rivalWatch) Step(ctx context.Context, m *raftpb.Message) error {
	switch kind := m.GetType(); kind {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r := &rival{Candidate: detect.Candidate{ID: fleet.MemberID(m.GetFrom()), Last: fleet.Position{Term: fleet.Term(m.GetLogTerm()), Index: fleet.Index(m.GetIndex())}}}
		if kind == raftpb.MsgVote {
			r.standsIn = fleet.Term(m.GetTerm())
		}
		w.last.Store(r)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		w.last.Store(nil)
	}
	return w.Node.Step(ctx, m)
}

func candidateOf(server *etcdserver.EtcdServer) detect.Candidate {
	log := etcdhooks.MemoryLog(server)
	index, _ := log.LastIndex() // it never fails
	term, _ := log.Term(index)  // zero only makes this replica give way
	return detect.Candidate{ID: fleet.MemberID(server.MemberID()), Last: fleet.Position{Term: fleet.Term(term), Index: fleet.Index(index)}}
}

// ReplaceLeader has another replica elected if the leader's operator is gone. Every recovery waits for that, and Raft's own
// time-out is longer than they take. It asks only for pre-votes, so the leader stays unless most replicas find it gone.
func (s *Store) ReplaceLeader(ctx context.Context, gone func(fleet.OperatorID) bool) {
	server, err := s.replica.serving()
	if err != nil || !s.verdicts.electing.TryLock() {
		return
	}
	defer s.verdicts.electing.Unlock()
	ctx, cancel := context.WithTimeout(ctx, detect.DownLife)
	defer cancel()
	var succession *detect.Succession
	node, began := *etcdhooks.RaftNode(server), time.Now()
	for wait := time.Duration(0); pause(ctx, wait); wait = max(detect.SuccessionEvery, time.Since(began)/16) {
		var left []uint64
		for name := range s.replica.peers {
			if seat := s.replica.seatOf(server, name); seat.ID != 0 && !seat.Learner && !gone(name) {
				left = append(left, uint64(seat.ID))
			}
		}
		slices.Sort(left)
		other := cmp.Or(s.replica.rival.Swap(nil), new(rival))
		status := node.Status()
		rank, term := slices.Index(left, status.ID), fleet.Term(status.GetTerm())
		if rank < 0 || slices.Contains(left, status.Lead) || len(left) < fleet.Majority(s.Voters()) {
			return
		}
		if succession == nil {
			succession = detect.NewSuccession(rank, term)
		}
		// These are only short cuts, so their errors don't matter.
		advice := succession.Next(detect.Race{
			Since: time.Since(began), Term: term, Follows: status.Lead != raft.None,
			Self: candidateOf(server), Rival: other.Candidate, Split: status.RaftState == raft.StateCandidate && other.standsIn == term,
		})
		if advice.Forget {
			_ = node.Step(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: new(status.ID), To: new(status.ID), Term: new(status.GetTerm())})
		}
		if advice.Campaign {
			campaign(ctx, node)
		}
	}
}

// campaign asks for pre-votes, unless the replica is still replaying its log. Raft first reads the entries that it has not seen
// applied, and panics if etcd has compacted one by then. etcd compacts the very first entry at once, and keeps catchUpEntries.
func campaign(ctx context.Context, node raft.Node) {
	if s := node.Status(); s.Applied > 0 && s.GetCommit() < s.Applied+catchUpEntries {
		_ = node.Campaign(ctx) // the time-out is still there
	}
}
