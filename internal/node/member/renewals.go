package member

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/livegate"
)

// batchRenewals bounds the renewals of a stream that have had their round, and wait for the batch before them.
// A repeat costs nothing more only if it is in the same batch.
const batchRenewals = 1 << 15

// A follower needs a connection to its leader for each renewal that is under way. Every stream may have one,
// and all share so many more, and so many for early renewals.
var spareLanes, earlyLanes = make(chan struct{}, 64), make(chan struct{}, 16)

// renewInBatches has a stream's renewals made side by side. etcd makes one at a time, and on a follower each is a
// call to the leader. Its Go client repeats every unanswered one twice a second, so a stream that fell behind stayed so.
func (m *member) renewInBatches(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(srv any, s grpc.ServerStream) error {
		early := s.Context().Value(beforeGate{}).(*earlyRenewals)
		return handler(batchingLeases{srv.(pb.LeaseServer), m.node, m.lessor, early}, s)
	}
}

type batchingLeases struct {
	pb.LeaseServer
	node   *node
	lessor *tenantLessor
	early  *earlyRenewals
}

func (b batchingLeases) LeaseKeepAlive(s pb.Lease_LeaseKeepAliveServer) error {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	arrivals, answered := make(chan int64), make(chan error, 1)
	var ended error
	go func() {
		defer close(arrivals)
		for {
			var request *pb.LeaseKeepAliveRequest
			request, ended = s.Recv()
			if ended != nil {
				return
			}
			select {
			case arrivals <- request.ID:
			case <-ctx.Done():
				return
			}
		}
	}()
	var waiting []int64
	for open, busy := true, false; open || busy; {
		next := arrivals
		if !open || len(waiting) == batchRenewals {
			next = nil
		}
		select {
		case id, more := <-next:
			open = more
			if more {
				waiting = append(waiting, id)
			}
		case err := <-answered:
			busy = false
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if batch := waiting; !busy && len(batch) > 0 {
			waiting, busy = nil, true
			go func() { answered <- b.answer(ctx, s, batch) }()
		}
	}
	if errors.Is(ended, io.EOF) {
		return nil
	}
	return cmp.Or(ended, ctx.Err())
}

// answer renews each lease of a batch once, which is after all of its requests have arrived, and replies in their order.
func (b batchingLeases) answer(ctx context.Context, s pb.Lease_LeaseKeepAliveServer, batch []int64) error {
	if err := b.lessor.refusal(); err != nil {
		return err
	}
	revision := b.node.KV().Rev() // one for all, so that it never goes back. It must be from before the renewals.
	renewals := map[int64]*oneRenewal{}
	var distinct []*oneRenewal
	for _, id := range batch {
		if renewals[id] != nil {
			continue
		}
		r := &oneRenewal{ctx: ctx, id: id, done: make(chan struct{}), reply: b.polledReply(ctx, id)}
		renewals[id] = r
		if r.reply != nil {
			close(r.done)
		} else {
			distinct = append(distinct, r)
		}
	}
	if len(distinct) > 0 {
		go b.renewEach(ctx, distinct)
	}
	for _, id := range batch {
		r := renewals[id]
		select {
		case <-r.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if r.err != nil {
			return r.err
		}
		reply := proto.CloneOf(r.reply)
		reply.Header.Revision = revision
		if err := s.Send(reply); err != nil {
			return err
		}
	}
	return nil
}

func (b batchingLeases) renewEach(ctx context.Context, distinct []*oneRenewal) {
	own := make(chan struct{}, 1)
	for _, r := range distinct {
		lane := own
		select {
		case own <- struct{}{}:
		case spareLanes <- struct{}{}:
			lane = spareLanes
		case <-ctx.Done():
			return
		}
		go func() {
			r.err = b.LeaseServer.LeaseKeepAlive(r)
			close(r.done)
			<-lane
		}()
	}
}

// polledReply is nil unless the stream's last request for a lease was made with its round.
func (b batchingLeases) polledReply(ctx context.Context, id int64) *pb.LeaseKeepAliveResponse {
	b.early.mu.Lock()
	r := b.early.unanswered[id].polled
	b.early.mu.Unlock()
	if !r.stands(ctx, b.lessor) {
		return nil
	}
	header := &pb.ResponseHeader{ClusterId: uint64(b.node.Cluster().ID()), MemberId: uint64(b.node.id()), RaftTerm: b.node.Term()}
	return &pb.LeaseKeepAliveResponse{Header: header, ID: id, TTL: r.lease.TTL()}
}

// oneRenewal is a stream of one request, for etcd's own handler.
type oneRenewal struct {
	grpc.ServerStream
	ctx  context.Context
	id   int64
	done chan struct{}
	// Once it is done it has an error, or else a reply.
	err   error
	reply *pb.LeaseKeepAliveResponse
}

func (r *oneRenewal) Context() context.Context { return r.ctx }

func (r *oneRenewal) Recv() (*pb.LeaseKeepAliveRequest, error) {
	if r.reply != nil {
		return nil, io.EOF
	}
	return &pb.LeaseKeepAliveRequest{ID: r.id}, nil
}

func (r *oneRenewal) Send(reply *pb.LeaseKeepAliveResponse) error {
	r.reply = reply
	return nil
}

// earlyRenewals stands before the gate. A lease must not run out while its renewal waits behind a backlog,
// so after slowRound it is renewed with no answer, and again in its turn.
type earlyRenewals struct {
	grpc.ServerStream
	m *member

	mu         sync.Mutex
	unanswered map[int64]*unanswered
}

// unanswered are a stream's requests for one lease. They have one early renewal at a time, which timer begins.
type unanswered struct {
	count int
	timer *time.Timer
	// rested is when the last has used up a third of the TTL. More would only hold up the answers.
	rested time.Time
	polled *polledRenewal
}

// beforeGate is the key of a stream's earlyRenewals.
type beforeGate struct{}

func (s *earlyRenewals) Context() context.Context {
	return context.WithValue(s.ServerStream.Context(), beforeGate{}, s)
}

// onlyExtend marks the context of an early renewal.
type onlyExtend struct{}

func (s *earlyRenewals) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	id := m.(*pb.LeaseKeepAliveRequest).ID
	polled := s.m.renewWithPoll(s.Context(), lease.LeaseID(id))
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.unanswered[id]
	if u == nil {
		u = new(unanswered)
		s.unanswered[id] = u
	}
	u.count, u.polled = u.count+1, polled
	if u.timer == nil {
		u.timer = time.AfterFunc(max(livegate.SlowRound, time.Until(u.rested)), func() {
			began := time.Now()
			ttl := s.renew(id, u)
			s.mu.Lock()
			defer s.mu.Unlock()
			u.timer, u.rested = nil, began.Add(ttl/3)
		})
	}
	return nil
}

func (s *earlyRenewals) SendMsg(m any) error {
	id := m.(*pb.LeaseKeepAliveResponse).ID
	s.mu.Lock()
	u := s.unanswered[id]
	u.count--
	if u.count == 0 {
		delete(s.unanswered, id)
		if u.timer != nil {
			u.timer.Stop()
		}
	}
	s.mu.Unlock()
	return s.ServerStream.SendMsg(m)
}

// renew returns the lease's TTL, or zero if it is not known to have been renewed.
func (s *earlyRenewals) renew(id int64, u *unanswered) time.Duration {
	ctx := s.Context()
	if ctx.Err() != nil {
		return 0
	}
	user, _ := s.m.logIn(ctx)
	if !s.m.node.leads() {
		select {
		case earlyLanes <- struct{}{}:
			defer func() { <-earlyLanes }()
		case <-ctx.Done():
			return 0
		}
	}
	s.mu.Lock()
	waits := u.count > 0
	s.mu.Unlock()
	if !waits || s.m.gate.Shut() != nil {
		return 0
	}
	_, err := s.m.node.LeaseRenew(context.WithValue(user, onlyExtend{}, true), lease.LeaseID(id))
	if found := s.m.lessor.Lookup(lease.LeaseID(id)); err == nil && found != nil {
		return ttlOf(found)
	}
	return 0
}
