package leases

import (
	"cmp"
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// batchRenewals bounds the renewals of a stream that have had their round, and wait for the batch before them.
// A repeat costs nothing more only if it is in the same batch.
const batchRenewals = 1 << 15

// Each renewal that is under way at a follower is a call to its leader. Every stream may have one,
// and all share so many more, and so many for early renewals.
var spareLanes, earlyLanes = make(chan struct{}, 64), make(chan struct{}, 16)

// renewInBatches has a stream's renewals made side by side. etcd makes one at a time, and on a follower each is a
// call to the leader. Its Go client repeats every unanswered one twice a second, so a stream that fell behind stayed so.
func (ls *Leases) renewInBatches(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(srv any, s grpc.ServerStream) error {
		early := s.Context().Value(beforeGate{}).(*earlyRenewals)
		return handler(batchingLeases{srv.(pb.LeaseServer), ls, early}, s)
	}
}

type batchingLeases struct {
	pb.LeaseServer
	ls    *Leases
	early *earlyRenewals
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
	if err := b.ls.lessor.refusal(); err != nil {
		return err
	}
	b.ls.proveIfLate(ctx)
	revision := b.ls.etcd.KV().Rev() // one for all, so that it never goes back. It must be from before the renewals.
	renewals := map[int64]*oneRenewal{}
	var distinct []*oneRenewal
	for _, id := range batch {
		if renewals[id] != nil {
			continue
		}
		r := &oneRenewal{ctx: ctx, id: id, done: make(chan struct{})}
		r.reply, r.since = b.polledReply(ctx, id)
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
		b.early.noteRenewed(id, r.since)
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
			r.renewBy(b.LeaseServer, b.ls.countsFrom)
			if r.err == nil && r.reply.TTL > 0 {
				r.since = max(r.since, b.ls.restartIfLate(ctx, lease.LeaseID(r.id), r.asked))
			}
			close(r.done)
			<-lane
		}()
	}
}

// polledReply is nil unless the stream's last request for a lease was made with its round.
func (b batchingLeases) polledReply(ctx context.Context, id int64) (_ *pb.LeaseKeepAliveResponse, since api.Uptime) {
	b.early.mu.Lock()
	r := b.early.unanswered[id].polled
	b.early.mu.Unlock()
	since = b.ls.countsFrom() // first, so that it is of no later term than the renewal
	if !r.stands(ctx, b.ls) {
		return nil, 0
	}
	return &pb.LeaseKeepAliveResponse{Header: b.ls.header(), ID: id, TTL: r.lease.TTL()}, min(since, r.arrived)
}

// oneRenewal is a stream of one request, for etcd's own handler.
type oneRenewal struct {
	grpc.ServerStream
	ctx  context.Context
	id   int64
	done chan struct{}
	// Once it is done it has an error, or else a reply, whose TTL began no earlier than since. The leader was last asked at asked.
	since, asked api.Uptime
	err          error
	reply        *pb.LeaseKeepAliveResponse
}

// errDeposed is etcd's answer at a leader that has been held up, and can't show that it still leads.
var errDeposed = status.Error(codes.Unknown, lease.ErrNotPrimary.Error())

// renewBy repeats a renewal that an election has overtaken, and etcd then passes it on to the new leader.
func (r *oneRenewal) renewBy(etcd pb.LeaseServer, countsFrom func() api.Uptime) {
	r.err = pace.Poll(r.ctx, func() (bool, error) {
		r.since, r.asked = countsFrom(), api.Now()
		if err := etcd.LeaseKeepAlive(r); !errors.Is(err, errDeposed) {
			return true, err
		}
		return false, nil
	})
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
