package oldetcd

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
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

// untilCurrent is for calls that etcd answers from memory. It repeats one until that has reached one of the members
// that have applied an entry since the first try. Calls go to the members in turn, so it makes more entries at each.
func untilCurrent(ctx context.Context, conn *grpc.ClientConn, call func(current []answerer) (reached bool, _ error)) error {
	var current []answerer
	for try := 1; ; try++ {
		for range try {
			var at peer.Peer
			applied, err := pb.NewKVClient(conn).Txn(ctx, throughTheLog(nil), grpc.WaitForReady(true), grpc.Peer(&at))
			if err != nil {
				return err
			}
			current = append(current, answerer{applied.GetHeader().GetMemberId(), connectionOf(&at)})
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
		err := conn.Invoke(ctx, method, req, reply, unbounded...)
		return slices.ContainsFunc(current, func(a answerer) bool { return a.member == reply.GetHeader().GetMemberId() }), err
	})
}

// openStream knows a snapshot's member by the connection, since its parts have no header.
func openStream(ctx context.Context, conn *grpc.ClientConn, method string) (old grpc.ClientStream, err error) {
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	if method != pb.Maintenance_Snapshot_FullMethodName {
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
		return known && slices.ContainsFunc(current, func(a answerer) bool { return a.connection == connectionOf(at) }), nil
	})
	return old, err
}
