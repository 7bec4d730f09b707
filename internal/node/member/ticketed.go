package member

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/ticket"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/proposing"
	"requorum/internal/node/tickets"
	"requorum/internal/wire/proxied"
)

// ticketed is a write that a gateway may send more than once.
type ticketed struct {
	ticket.Ticket
	// doubted is set if an earlier copy may have been proposed. The first was then sent age ago, and none in a term before since.
	doubted bool
	age     time.Duration
	since   fleet.Term
}

type ticketedKey struct{}

func ticketedIn(ctx context.Context) (ticketed, bool) {
	t, found := ctx.Value(ticketedKey{}).(ticketed)
	return t, found
}

var errExpired = status.Error(codes.Unavailable, proxied.Expired)

// takesTickets is false while calls may go to the old cluster of an adoption, which knows nothing of them. Once true, it stays so.
func (m *member) takesTickets() bool { return !m.node.isStranger() && !m.node.copy.Following() }

// heedTickets stands before all other steps of a call, in a cluster that has chosen the gateway that ends TLS.
func (m *member) heedTickets(clients *clientListener, next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	if !m.Tuning.Retry {
		return next
	}
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if !makesOneEntry(req) {
			return next(ctx, req, info, handler)
		}
		from, _ := peer.FromContext(ctx)
		conn := clients.from(from.Addr.String())
		t, found := readTicket(ctx)
		switch ofGateway := conn != nil && conn.gateway != nil; {
		case found && !ofGateway: // it is refused and not ignored, since a gateway's connection may just have been closed
			return nil, status.Error(codes.InvalidArgument, "requorum: only a gateway may give a write a ticket")
		case found && !m.takesTickets():
			return nil, errExpired
		case !ofGateway || !m.takesTickets():
			return next(ctx, req, info, handler)
		case found:
			ctx = context.WithValue(ctx, ticketedKey{}, t)
		}
		reply, err := next(ctx, req, info, handler)
		if now := m.node.tickets.Stamp(); !found || t.Stamp.Ageing(now) {
			_ = grpc.SetTrailer(ctx, metadata.Pairs(proxied.StampField, proxied.FormatTicket(ticket.Ticket{Stamp: now}))) // the call may have ended
		}
		terms := m.node.Terms()
		if applied := uint64(terms.Applied); conn.toldTerm.Swap(applied) != applied {
			_ = grpc.SetTrailer(ctx, metadata.Pairs(proxied.TermField, strconv.FormatUint(applied, 10))) // as above
		}
		switch txn, isTxn := req.(*pb.TxnRequest); {
		case saysOnly(err, tickets.ErrExpired):
			return nil, errExpired
		case saysOnly(err, tickets.ErrNoReply):
			return nil, livegate.UnknownOutcome(tickets.ErrNoReply)
		case err == nil && t.doubted && t.since < terms.Current && isTxn && passedOverAWrite(txn, reply.(*pb.TxnResponse)):
			// As in sureOfOutcome, a deposed leader may have a copy. With no election since, any log that has one has this result before it.
			return nil, livegate.UnknownOutcome(errFirstProposal)
		}
		return reply, err
	}
}

// saysOnly reports whether a call failed with an error of the applier's, of which etcd passes on only the words.
func saysOnly(err, applied error) bool {
	return errors.Is(err, applied) || status.Code(err) == codes.Unknown && strings.HasSuffix(err.Error(), applied.Error())
}

func readTicket(ctx context.Context) (t ticketed, found bool) {
	if values := metadata.ValueFromIncomingContext(ctx, proxied.TicketField); len(values) > 0 {
		t.Ticket, found = proxied.ParseTicket(values[0])
	}
	if values := metadata.ValueFromIncomingContext(ctx, proxied.DoubtField); len(values) > 0 {
		milliseconds, _ := strconv.ParseInt(values[0], 10, 64) // the gateway wrote it
		t.doubted, t.age = true, time.Duration(milliseconds)*time.Millisecond
	}
	if values := metadata.ValueFromIncomingContext(ctx, proxied.TermField); len(values) > 0 {
		term, _ := strconv.ParseUint(values[0], 10, 64) // as above
		t.since = fleet.Term(term)
	}
	return t, found
}

// makesOneEntry reports whether all that a call changes is changed by a single entry.
func makesOneEntry(req any) bool {
	switch req.(type) {
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest, *pb.LeaseGrantRequest, *pb.LeaseRevokeRequest,
		*v3lockpb.UnlockRequest, *v3electionpb.ProclaimRequest, *v3electionpb.ResignRequest:
		return livegate.Changes(req)
	}
	return false
}

// withTicket adds a call's ticket to the entry that it makes, and to no barrier that it needs on the way.
func withTicket(ctx context.Context, entry []byte) []byte {
	const put, deleteRange, txn, grant, revoke = 4, 5, 6, 8, 9 // fields of InternalRaftRequest
	if t, found := ticketedIn(ctx); found && proposing.HasField(entry, put, deleteRange, txn, grant, revoke) {
		return tickets.Attach(entry, t.Ticket)
	}
	return entry
}
