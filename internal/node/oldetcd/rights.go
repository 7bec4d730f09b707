package oldetcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

// KeysOf returns those in a message of a stream that has no end of its own.
func KeysOf(message any) (keys []*mvccpb.KeyValue) {
	switch r := message.(type) {
	case *pb.WatchResponse:
		for _, e := range r.Events {
			keys = append(keys, e.Kv)
		}
	case *v3electionpb.LeaderResponse:
		keys = append(keys, r.Kv)
	}
	return keys
}

// span is the keys from first to last, at a revision.
type span struct {
	first, last string
	at          fleet.Revision
}

// readRights ends a stream before it sends a key that its user may no longer read. Stock etcd asks only when a watch is created.
// The copy can't judge that, since it may lag.
type readRights struct {
	conn *grpc.ClientConn
	// granted is the last answer.
	granted span
}

// check asks any old member that has applied the keys, and so every change of rights before them. That needs no quorum, so the fence holds no event back.
func (r *readRights) check(ctx context.Context, keys []*mvccpb.KeyValue) error {
	if len(keys) == 0 {
		return nil
	}
	want := span{first: string(keys[0].GetKey())}
	for _, kv := range keys {
		want = span{min(want.first, string(kv.GetKey())), max(want.last, string(kv.GetKey())), max(want.at, fleet.Revision(kv.GetModRevision()))}
	}
	for try := 0; want.first < r.granted.first || want.last > r.granted.last || want.at > r.granted.at; try++ {
		if try > 0 && !pace.Sleep(ctx, min(time.Duration(try)*time.Millisecond, againAfter)) {
			return status.FromContextError(ctx.Err()).Err()
		}
		if err := r.ask(ctx, want, time.Duration(1+try*try)*againAfter); err != nil {
			return err
		}
	}
	return nil
}

// ask fails only if the old cluster refuses. The wait is short at first, since the next try goes to another member.
func (r *readRights) ask(ctx context.Context, want span, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	// etcd wants the right to a branch that it does not take.
	read := &pb.RangeRequest{Key: []byte(want.first), RangeEnd: []byte(want.last + "\x00"), Serializable: true}
	reply, err := pb.NewKVClient(r.conn).Txn(ctx, &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}, unbounded...)
	switch code := status.Code(err); {
	case err == nil:
		r.granted = span{want.first, want.last, fleet.Revision(reply.GetHeader().GetRevision())}
	case ctx.Err() == nil && code != codes.Unavailable && code != codes.DeadlineExceeded:
		// etcd's clients then log in and create their watches again, each of which is judged afresh.
		return status.Errorf(codes.Unavailable, "requorum: this stream's login or permissions have changed: %s", status.Convert(err).Message())
	}
	return nil
}
