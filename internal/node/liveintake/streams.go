package liveintake

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/intake"
)

// Stream has a stream's first request wait among the reads, and hold its place until the first reply. Later requests need no
// turn, since a stream takes one at a time. A stream is never told `too many requests`, which would end a watch for good.
// ctx must end when the stream's handler returns.
func (p *Port) Stream(ctx context.Context, s grpc.ServerStream, method string, from Caller) grpc.ServerStream {
	if method == pb.Lease_LeaseKeepAlive_FullMethodName {
		return s
	}
	return &openingStream{ServerStream: s, ctx: ctx, ticket: p.newTicket(kind{queue: reads, insists: true}, from.Conn, 0)}
}

type openingStream struct {
	grpc.ServerStream
	ctx    context.Context
	ticket *ticket
	// received and sent are each used by one goroutine at a time.
	received, sent bool
}

func (s *openingStream) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil || s.received {
		return err
	}
	s.received = true
	if err := s.ticket.await(s.ctx); err != nil {
		return err
	}
	s.ticket.read(int64(proto.Size(m.(proto.Message))))
	if isAnsweredAtOnce(m) {
		context.AfterFunc(s.ctx, func() { s.ticket.end(intake.Untimed) })
	} else {
		s.ticket.end(intake.Untimed)
	}
	return nil
}

func isAnsweredAtOnce(request any) bool {
	switch r := request.(type) {
	case *pb.WatchRequest:
		return r.GetCreateRequest() != nil
	case *pb.RangeRequest:
		return true
	}
	return false
}

func (s *openingStream) SendMsg(m any) error {
	if !s.sent {
		s.sent = true
		s.ticket.end(intake.Answered)
	}
	return s.ServerStream.SendMsg(m)
}
