package member

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/node/pace"
)

const (
	// `etcd grpc-proxy` is known by its watch of this key and revision, which it tries ten times a second while it is refused.
	proxyKey, proxyRevision = "__lostleader", math.MaxInt64 - 2
	// proxyShowsWithin is how long a new connection may yet turn out to be a proxy's.
	proxyShowsWithin = 2 * time.Second
)

// proxyWatches has `etcd grpc-proxy` tell its client of a watch that is refused. It runs all its watches under one client's token,
// so they are all refused once that ends, and it passes on no cancellation but a compaction's. Its clients then list and watch again.
type proxyWatches struct {
	grpc.ServerStream
	conn *clientConn
	// relayed is set if the last watch had the options that a proxy gives its clients' watches. It creates one at a time.
	relayed atomic.Bool
	refused int64
}

func (s *proxyWatches) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	if create := m.(*pb.WatchRequest).GetCreateRequest(); create != nil {
		s.relayed.Store(create.PrevKv && create.ProgressNotify)
		if string(create.Key) == proxyKey && create.StartRevision == proxyRevision {
			s.conn.proxy.Store(true)
		}
	}
	return nil
}

func (s *proxyWatches) SendMsg(m any) error {
	r := m.(*pb.WatchResponse)
	if !r.Created || !r.Canceled || !s.relayed.Load() || !s.fromProxy() {
		return s.ServerStream.SendMsg(m)
	}
	s.refused++
	id := math.MaxInt64 - s.refused // a proxy names no IDs, and is given them from zero up
	if err := s.ServerStream.SendMsg(&pb.WatchResponse{Header: r.Header, WatchId: id, Created: true}); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(&pb.WatchResponse{Header: r.Header, WatchId: id, Canceled: true, CompactRevision: r.Header.GetRevision(), CancelReason: r.CancelReason})
}

func (s *proxyWatches) fromProxy() bool {
	ctx, cancel := context.WithDeadline(s.Context(), s.conn.accepted.Add(proxyShowsWithin))
	defer cancel()
	return pace.Poll(ctx, func() (bool, error) { return s.conn.proxy.Load(), nil }) == nil
}
