package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// ReplaceDownLeader has another replica elected if the leader is down. Every recovery waits for that, and Raft's own time-out is longer than they take.
func (s *Store) ReplaceDownLeader(ctx context.Context) {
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
			if seat := s.replica.seatOf(server, name); seat.ID != 0 && !seat.Learner && !s.isDown(place.Holder{Operator: name}) {
				left = append(left, uint64(seat.ID))
			}
		}
		slices.Sort(left)
		status := node.Status()
		rank, term := slices.Index(left, status.ID), fleet.Term(status.GetTerm())
		if rank < 0 || slices.Contains(left, status.Lead) || len(left) < fleet.Majority(s.Voters()) {
			return
		}
		if succession == nil {
			succession = detect.NewSuccession(rank, term)
		}
		// These are only short cuts, so their errors don't matter.
		advice := succession.Next(detect.Race{Since: time.Since(began), Term: term, Follows: status.Lead != raft.None})
		if advice.Forget {
			_ = node.Step(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: new(status.ID), To: new(status.ID), Term: new(status.GetTerm())})
		}
		if advice.Campaign {
			_ = node.Campaign(ctx)
		}
	}
}
