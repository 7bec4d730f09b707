package oldetcd

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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

// span is the keys from first to last.
type span struct{ first, last string }

// spansOf returns one for each watch's keys, since a user may have no right to those between two watches.
func spansOf(messages []proto.Message) (spans map[span]bool, latest fleet.Revision) {
	spans = map[span]bool{}
	byWatch := map[int64]span{}
	for _, message := range messages {
		news, _ := message.(*pb.WatchResponse)
		id := news.GetWatchId()
		if s, reused := byWatch[id]; reused && news.GetCreated() {
			spans[s] = true
			delete(byWatch, id)
		}
		for _, kv := range KeysOf(message) {
			key := string(kv.GetKey())
			s, found := byWatch[id]
			if !found {
				s.first = key
			}
			byWatch[id], latest = span{min(s.first, key), max(s.last, key)}, max(latest, fleet.Revision(kv.GetModRevision()))
		}
	}
	for _, s := range byWatch {
		spans[s] = true
	}
	return spans, latest
}

// checkRights ends a stream before it sends a key that its user may no longer read. Stock etcd asks only when a watch is created.
// The copy can't judge that, since it may lag. If the stream's token has run out, stood says whether its rights did until a revision.
func checkRights(ctx context.Context, conn *grpc.ClientConn, messages []proto.Message, stood func(fleet.Revision) bool) error {
	spans, latest := spansOf(messages)
	all, each := errgroup.WithContext(ctx)
	for want := range spans {
		all.Go(func() error { return want.check(each, conn, latest) })
	}
	switch err := all.Wait(); {
	case err == nil, errors.Is(rpctypes.Error(err), rpctypes.ErrInvalidAuthToken) && stood(latest):
		return nil
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	default:
		return loginChanged(err)
	}
}

// loginChanged makes etcd's clients log in and create their watches again, each of which is judged afresh.
func loginChanged(refusal error) error {
	return status.Errorf(codes.Unavailable, "requorum: this stream's login or permissions have changed: %s", status.Convert(refusal).Message())
}

// check asks any old member that has applied a revision, and so every change of rights before it. That needs no quorum, so the fence holds no event back.
func (s span) check(ctx context.Context, conn *grpc.ClientConn, at fleet.Revision) error {
	for try := 0; ; try++ {
		if granted, err := s.ask(ctx, conn, at, time.Duration(1+try*try)*againAfter); granted || err != nil {
			return err
		}
		if !pace.Sleep(ctx, min(time.Duration(1+try)*time.Millisecond, againAfter)) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// ask fails only if the old cluster refuses. The wait is short at first, since the next try goes to another member.
func (s span) ask(ctx context.Context, conn *grpc.ClientConn, at fleet.Revision, wait time.Duration) (granted bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	// etcd wants the right to a branch that it does not take.
	read := &pb.RangeRequest{Key: []byte(s.first), RangeEnd: []byte(s.last + "\x00"), Serializable: true}
	reply, err := pb.NewKVClient(conn).Txn(ctx, &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}, unbounded...)
	switch code := status.Code(err); {
	case err == nil:
		return fleet.Revision(reply.GetHeader().GetRevision()) >= at, nil
	case ctx.Err() == nil && code != codes.Unavailable && code != codes.DeadlineExceeded:
		return false, err
	}
	return false, nil
}
