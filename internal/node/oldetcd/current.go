package oldetcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"requorum/internal/node/pace"
)

// throughTheLog returns a transaction that only compares. etcd logs it, since it has an empty one inside, which needs no right.
func throughTheLog(compare []*pb.Compare) *pb.TxnRequest {
	nothing := []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: new(pb.TxnRequest)}}}
	return &pb.TxnRequest{Compare: compare, Success: nothing, Failure: nothing}
}

// answerer is an old member, as a reply's header and its connection tell it.
type answerer struct {
	member     uint64
	connection string
}

func connectionOf(p *peer.Peer) string { return fmt.Sprint(p.LocalAddr, p.Addr) }

const (
	// entryWait grows with each try. A member that is cut off or paused must not hold a call up for long.
	entryWait = 500 * time.Millisecond
	// quorumTries have reached every member.
	quorumTries = 3
)

// applyEntry returns the member that has.
func applyEntry(ctx context.Context, conn *grpc.ClientConn, wait time.Duration) (answerer, error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var at peer.Peer
	applied, err := pb.NewKVClient(conn).Txn(ctx, throughTheLog(nil), grpc.WaitForReady(true), grpc.Peer(&at))
	return answerer{applied.GetHeader().GetMemberId(), connectionOf(&at)}, err
}

// untilCurrent is for calls that etcd answers from memory. It repeats one until that has reached one of the members
// that have applied an entry since the first try. Calls go to the members in turn, so it makes more entries at each.
func untilCurrent(ctx context.Context, conn *grpc.ClientConn, call func(current []answerer) (reached bool, _ error)) error {
	var current []answerer
	ctx, _ = withoutToken(ctx)
	for try := 1; ; try++ {
		for range try {
			if by, err := applyEntry(ctx, conn, time.Duration(try)*entryWait); err == nil {
				current = append(current, by)
			} else if len(current) == 0 && try > quorumTries && status.Code(err) == codes.Unavailable {
				return err
			} else if !pace.Sleep(ctx, time.Duration(try)*time.Millisecond) {
				return status.FromContextError(ctx.Err()).Err()
			}
		}
		if len(current) == 0 {
			continue
		}
		if reached, err := call(current); reached || err != nil {
			return err
		}
	}
}

type headed interface{ GetHeader() *pb.ResponseHeader }

// fromMemory returns the reply of a single call that must be put to a current member, or else nil.
func fromMemory(req any) headed {
	switch req.(type) {
	case *pb.LeaseLeasesRequest:
		return new(pb.LeaseLeasesResponse)
	case *pb.LeaseTimeToLiveRequest, *pb.HashKVRequest, *pb.HashRequest:
		return new(anyReply)
	}
	return nil
}

func callCurrent(ctx context.Context, conn *grpc.ClientConn, method string, req any, reply headed) error {
	return untilCurrent(ctx, conn, func(current []answerer) (bool, error) {
		err := invoke(ctx, conn, method, req, reply)
		return slices.ContainsFunc(current, func(a answerer) bool { return a.member == reply.GetHeader().GetMemberId() }), err
	})
}

// An old member refuses a token until it has applied the login, which another may have answered already.

var tokenFields = []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger}

func withoutToken(ctx context.Context) (_ context.Context, had bool) {
	fields, _ := metadata.FromOutgoingContext(ctx)
	for _, name := range tokenFields {
		had = had || len(fields[name]) > 0
		delete(fields, name)
	}
	return metadata.NewOutgoingContext(ctx, fields), had
}

func reaches(at *peer.Peer, current []answerer) bool {
	return slices.ContainsFunc(current, func(a answerer) bool { return a.connection == connectionOf(at) })
}

// invoke takes the refusal of a token only from a current member.
func invoke(ctx context.Context, conn *grpc.ClientConn, method string, req, reply any) error {
	call := func(current []answerer) (bool, error) {
		var at peer.Peer
		err := conn.Invoke(ctx, method, req, reply, append(slices.Clip(unbounded), grpc.Peer(&at))...)
		if errors.Is(rpctypes.Error(err), rpctypes.ErrInvalidAuthToken) && !reaches(&at, current) {
			return false, nil
		}
		return true, err
	}
	if answered, err := call(nil); answered {
		return err
	}
	return untilCurrent(ctx, conn, call)
}

// openStream picks a current member for a snapshot or a token. It goes by the connection, since no header has come yet.
func openStream(ctx context.Context, conn *grpc.ClientConn, method string) (old grpc.ClientStream, err error) {
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	if _, hasToken := withoutToken(ctx); !hasToken && method != pb.Maintenance_Snapshot_FullMethodName {
		return conn.NewStream(ctx, both, method, unbounded...)
	}
	drop := func() {}
	err = untilCurrent(ctx, conn, func(current []answerer) (_ bool, err error) {
		drop()
		try, cancel := context.WithCancel(ctx)
		drop = cancel // the last ends with ctx
		if old, err = conn.NewStream(try, both, method, unbounded...); err != nil {
			return false, err
		}
		at, known := peer.FromContext(old.Context())
		return known && reaches(at, current), nil
	})
	return old, err
}
