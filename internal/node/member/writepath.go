package member

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"requorum/internal/node/member/logins"
)

// This file has the path of a client's call, and above all of a write. The functions below put its first steps together.
//
// A call first waits for its turn, with its request unread, and may be refused there (package liveintake).
// If a gateway has given it a ticket, heedTickets notes that, step 7 logs it, and step 9 applies only its first copy (ticketed.go).
// On the way in, a write then passes these steps in order:
//
//  1. relay.Copy.Unary sends it to the old cluster instead, while this one is the copy of an adoption.
//  2. liveintake.Limiter refuses it if the cluster is over its limits, and boundReplies limits the memory that its reply may take (replies.go).
//  3. The gate refuses it unless this member's generation is open, and its lease lasts (livegate.Gate.Unary).
//  4. sureOfOutcome starts to note any proposal of it that gets lost (twice.go).
//  5. logins.Logins.Unary finds its user, and the checks of withLogin may refuse it.
//  6. etcd checks it, makes its entry, and proposes that to raftPort, which stands in for Raft's node (proposals.go).
//  7. raftPort holds it while the member is frozen or has too much to apply (unapplied.go). It then puts it in order with
//     leases and logins (leases.Order and logins.Order), and hands it to the leader of one term.
//     The leader holds it while the tenant is over its share of a disk (diskshare.go).
//  8. Each voter saves it with mirroredLog.Save, which writes to the volume and the mirrors at once (log.go).
//     A follower's acknowledgement waits until its mirrors have the entry (acks.go).
//  9. Once a majority has it, each member vets it and applies it (node.start in port.go), and sums adds its rows to the checksums.
//
// On the way out:
//
//  10. If an election or a recovery lost the proposal, proposeAgain repeats it from step 7 (again.go).
//  11. sureOfOutcome withholds a result that such a lost proposal could contradict.
//  12. The gate holds the reply until the entry is known to be committed, and another voter has the same rows (match.go).

// callPath is all that stands between a client's single call and etcd.
func (m *member) callPath(clients *clientListener) grpc.UnaryServerInterceptor {
	return m.heedTickets(clients, m.node.copy.Unary(m.node.limiter.Unary(m.boundReplies(clients, m.unary))))
}

// unary takes a call through the gate, with the steps that its kind needs.
func (m *member) unary(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if _, ok := req.(*pb.StatusRequest); ok && m.node.isStranger() {
		// etcd panics if it is asked before it has learned of itself.
		header := &pb.ResponseHeader{ClusterId: uint64(m.node.Cluster().ID()), MemberId: uint64(m.node.id())}
		return &pb.StatusResponse{Header: header, Version: version.Version, IsLearner: true, Errors: []string{status.Convert(errStranger).Message()}}, nil
	}
	m.calls.Add(1)
	defer m.calls.Add(-1)
	handler = m.evenAsLearner(info, handler)
	switch r := req.(type) {
	case *pb.StatusRequest, *pb.AuthenticateRequest:
		// These and the member list show no keys, and clients find a member and log in by them. Stock etcd answers them for any certificate.
		ctx = logins.As(ctx, "")
	case *pb.MemberListRequest:
		ctx, handler = logins.As(ctx, ""), m.listAtStableAddress(handler)
	case *pb.HashKVRequest:
		handler = m.withLogin(handler)
	case *pb.LeaseTimeToLiveRequest:
		handler = m.withLogin(m.leases.TimeLeft(ctx, r, handler))
	case *pb.LeaseGrantRequest:
		sent, _ := ticketedIn(ctx)
		return m.leases.GrantInTime(ctx, sent.age, func() (any, error) { return m.gate.Unary(ctx, req, info, m.node.sureOfOutcome(m.withLogin(handler))) })
	case *pb.DefragmentRequest:
		handler = m.withLogin(m.defragmentAll(m.defragmentFor(info.Server, handler)))
	default:
		handler = m.node.sureOfOutcome(m.withLogin(handler))
	}
	return m.gate.Unary(ctx, req, info, handler)
}

// withLogin runs behind the gate. It finds a call's user, and then makes the checks that etcd lacks.
func (m *member) withLogin(handler grpc.UnaryHandler) grpc.UnaryHandler {
	steps := []func(grpc.UnaryHandler) grpc.UnaryHandler{
		m.logins.Unary,
		m.leases.OutsideWait,
		m.leases.WithinBound,
		m.withinQuota,
		m.logins.ReplacingPermission,
		m.logins.OutsideInstalls,
		withNoBackwardRange,
	}
	for _, step := range slices.Backward(steps) {
		handler = step(handler)
	}
	return handler
}
