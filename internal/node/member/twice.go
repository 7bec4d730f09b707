package member

import (
	"context"
	"errors"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
)

// proposedTwice is the key of a call's *lostProposals.
type proposedTwice struct{}

// lostProposals are those of one call that had left this member, and did not commit.
type lostProposals struct {
	mu   sync.Mutex
	sent []gate.Sent
}

func (l *lostProposals) add(s gate.Sent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sent = append(l.sent, s)
}

func (l *lostProposals) all() []gate.Sent {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sent
}

var errFirstProposal = errors.New("a leader that was lost may have logged it with another result")

// sureOfOutcome withholds a result that a write's first proposal could contradict (rule 20). An override from
// a deposed leader applies that one, after other entries than the second followed.
func (n *node) sureOfOutcome(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if !livegate.Changes(req) {
			return handler(ctx, req)
		}
		earlier := new(lostProposals)
		reply, err := handler(context.WithValue(ctx, proposedTwice{}, earlier), req)
		lost := earlier.all()
		if len(lost) == 0 {
			return reply, err
		}
		if txn, ok := req.(*pb.TxnRequest); err != nil || ok && passedOverAWrite(txn, reply.(*pb.TxnResponse)) {
			ctx, cancel := context.WithTimeout(ctx, livegate.BriefWait)
			defer cancel()
			if pace.Poll(ctx, func() (bool, error) { return n.port.whole.cover(lost), nil }) != nil {
				return nil, livegate.UnknownOutcome(errFirstProposal)
			}
		}
		return reply, err
	}
}

// stepSucceeded follows a step of a call whose result the reply does not describe, such as joining a lock's queue.
// The call may fail much later, for a reason of its own.
func stepSucceeded(ctx context.Context) {
	if earlier, noted := ctx.Value(proposedTwice{}).(*lostProposals); noted {
		earlier.mu.Lock()
		defer earlier.mu.Unlock()
		earlier.sent = nil
	}
}

// passedOverAWrite reports whether a branch that was not taken has a write, at any depth.
func passedOverAWrite(txn *pb.TxnRequest, reply *pb.TxnResponse) bool {
	taken, other := txn.GetSuccess(), txn.GetFailure()
	if !reply.GetSucceeded() {
		taken, other = other, taken
	}
	for i, op := range taken {
		if passedOverAWrite(op.GetRequestTxn(), reply.Responses[i].GetResponseTxn()) {
			return true
		}
	}
	return slices.ContainsFunc(other, mayWrite)
}

func mayWrite(op *pb.RequestOp) bool {
	if txn := op.GetRequestTxn(); txn != nil {
		return slices.ContainsFunc(txn.Success, mayWrite) || slices.ContainsFunc(txn.Failure, mayWrite)
	}
	return op.GetRequestPut() != nil || op.GetRequestDeleteRange() != nil
}
