package oldetcd

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"requorum/internal/core/fleet"
)

// Stream passes a stream on, until either end closes it, the cluster opens or leaving ends. A stream of watches then
// first calls part, which may ask the old member for their progress. That needs no quorum.
func (r *Relay) Stream(leaving context.Context, client grpc.ServerStream, method string, part func(askProgress func())) error {
	requests := make(chan any)
	askProgress := func() {
		if !r.trueProgress.Load() {
			return
		}
		select {
		case requests <- progressRequest():
		default: // it is asked again
		}
	}
	ctx, end := context.WithCancel(client.Context())
	defer end()
	staying, hurry := context.WithCancel(ctx)
	defer hurry()
	lastWords := func() {
		hurry() // a question that needs a quorum would hang behind the fence, and hold the progress back
		if part != nil && r.trueProgress.Load() {
			part(askProgress)
		}
	}
	defer context.AfterFunc(leaving, func() {
		lastWords()
		end()
	})()
	// Unless it is asked for a leader, an old member with no quorum keeps its watches open and silent.
	unasked := method == pb.Watch_Watch_FullMethodName && len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) == 0
	err := r.pass(ctx, stream, lastWords, func(ctx context.Context, to *target, conn *grpc.ClientConn) error {
		if unasked {
			ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
		}
		var users usersRevision
		if _, hasToken := withoutToken(ctx); hasToken && outlivesToken(method) {
			users, _ = to.askUsers(ctx)
		}
		old, err := to.openStream(ctx, conn, method)
		if err != nil {
			return err
		}
		progress := orderedProgress{dropped: make(chan struct{}, 1)}
		go progress.askAgain(ctx, requests)
		go sendRequests(ctx, old, requests, progress.sends)
		watches := freshWatches{after: map[int64]fleet.Revision{}}
		go readRequests(ctx, client, method, requests, func(create *pb.WatchCreateRequest) { watches.ask(ctx, to, conn, create) })
		isMeant := func(news *pb.WatchResponse) bool { return !progress.misleads(news) && watches.amend(news) }
		replies := readAhead(ctx, func() (proto.Message, error) { return readReply(old, method, to.id, isMeant) })
		refused, err := sendReplies(ctx, client, replies, func(arrived []proto.Message) error {
			if err := cmp.Or(r.overtaken.check(client.Context(), arrived, time.Now()), to.checkOwnLogin(conn, arrived)); err != nil {
				return err
			}
			return checkRights(ctx, conn, arrived, func(at fleet.Revision) bool { return to.usersStood(staying, users, at) })
		})
		if refused != nil && part != nil {
			withhold(refused, replies).part(ctx, client, part, askProgress, end)
		}
		return err
	})
	if unasked && errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) { // after which etcd's client would not resume
		return status.Error(codes.Unavailable, "requorum: this stream's member of the old cluster has no quorum")
	}
	return err
}

func outlivesToken(method string) bool {
	return method == pb.Watch_Watch_FullMethodName || method == v3electionpb.Election_Observe_FullMethodName
}

// readReply returns the next that is meant for the client.
func readReply(old grpc.ClientStream, method string, cluster uint64, isMeant func(*pb.WatchResponse) bool) (proto.Message, error) {
	for {
		var reply proto.Message = new(anyReply)
		switch method {
		case pb.KV_RangeStream_FullMethodName:
			reply = new(pb.RangeStreamResponse)
		case pb.Watch_Watch_FullMethodName:
			reply = new(pb.WatchResponse)
		case v3electionpb.Election_Observe_FullMethodName:
			reply = new(v3electionpb.LeaderResponse)
		}
		if err := cmp.Or(old.RecvMsg(reply), checkSender(reply, cluster)); err != nil {
			return nil, err
		}
		if news, watching := reply.(*pb.WatchResponse); !watching || isMeant(news) {
			return reply, nil
		}
	}
}

// sendReplies returns those that check refused, unless they follow a fragment. A client would take any response for the rest of that.
func sendReplies(ctx context.Context, client grpc.ServerStream, replies *backlog, check func([]proto.Message) error) (refused []proto.Message, _ error) {
	var fragment bool
	for {
		arrived, err := replies.take()
		if errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if err := check(arrived); err != nil && fragment {
			return nil, err
		} else if err != nil {
			return arrived, err
		}
		for _, reply := range arrived {
			if ctx.Err() != nil { // a cutover does not wait for the backlog
				return nil, status.FromContextError(ctx.Err()).Err()
			} else if err := client.SendMsg(reply); err != nil {
				return nil, err
			}
			news, _ := reply.(*pb.WatchResponse)
			fragment = news.GetFragment()
		}
	}
}

// readRequests ends them with nil.
func readRequests(ctx context.Context, client grpc.ServerStream, method string, requests chan<- any, beforeWatch func(*pb.WatchCreateRequest)) {
	for more := true; more; {
		var req any = new(emptypb.Empty)
		switch method {
		case pb.KV_RangeStream_FullMethodName:
			req = new(pb.RangeRequest)
		case pb.Watch_Watch_FullMethodName:
			req = new(pb.WatchRequest)
		}
		if client.RecvMsg(req) != nil {
			req, more = nil, false
		}
		makeLinearizable(req)
		if watch, _ := req.(*pb.WatchRequest); watch.GetCreateRequest() != nil {
			beforeWatch(watch.GetCreateRequest())
		}
		if !enqueue(ctx, requests, req) {
			return
		}
	}
}

func enqueue(ctx context.Context, requests chan<- any, req any) bool {
	select {
	case requests <- req:
		return true
	case <-ctx.Done():
		return false
	}
}

// sendRequests leaves any failure for the receiving side to learn.
func sendRequests(ctx context.Context, old grpc.ClientStream, requests <-chan any, before func(any)) {
	for {
		select {
		case req := <-requests:
			before(req)
			if req == nil || old.SendMsg(req) != nil {
				_ = old.CloseSend() // it never fails
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
