package leases

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"

	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// longestRenewal covers the waits for the gate, a round and the leader. After that only a client that does not read
// can hold up its reply, and it must not keep its lease that way.
const longestRenewal = 3 * livegate.Patience

// earlyRenewals stands before the gate. A lease must not run out while its renewal waits behind a backlog,
// so from SlowRound on it is renewed with no answer, and again in its turn.
type earlyRenewals struct {
	grpc.ServerStream
	ls *Leases
	// extend is Leases.renewEarly.
	extend func(context.Context, lease.LeaseID) (ttl time.Duration, since api.Uptime)

	mu         sync.Mutex
	unanswered map[int64]*unanswered
}

// unanswered are a stream's requests for one lease. They have one early renewal at a time, which timer begins.
type unanswered struct {
	count int
	timer *time.Timer
	// arrived is when the last came. The leader counts the TTL from renewed, or later.
	arrived, renewed api.Uptime
	polled           *polledRenewal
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
	s.noteRequest(id, s.ls.renewWithPoll(s.Context(), lease.LeaseID(id)))
	return nil
}

func (s *earlyRenewals) noteRequest(id int64, polled *polledRenewal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.unanswered[id]
	if u == nil {
		u = new(unanswered)
		u.timer = time.AfterFunc(livegate.SlowRound, func() { s.renew(lease.LeaseID(id), u) })
		s.unanswered[id] = u
	}
	u.count, u.arrived, u.polled = u.count+1, api.Now(), polled
}

// noteRenewed must come before each reply that has a TTL.
func (s *earlyRenewals) noteRenewed(id int64, since api.Uptime) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.unanswered[id]
	u.renewed = max(u.renewed, since)
}

func (s *earlyRenewals) SendMsg(m any) (err error) {
	reply := m.(*pb.LeaseKeepAliveResponse)
	s.mu.Lock()
	u := s.unanswered[reply.ID]
	u.count--
	if u.count == 0 {
		delete(s.unanswered, reply.ID)
		u.timer.Stop()
	}
	if reply.TTL > 0 {
		reply.TTL, err = ttlLeft(reply.TTL, u.renewed)
	}
	s.mu.Unlock()
	if err != nil {
		return livegate.Refuse(s.Context(), err)
	}
	return s.ServerStream.SendMsg(reply)
}

// renew makes one early renewal, and sets the timer for the next. More than three in a TTL would only hold up the answers.
func (s *earlyRenewals) renew(id lease.LeaseID, u *unanswered) {
	ctx := s.Context()
	select {
	case earlyLanes <- struct{}{}:
		defer func() { <-earlyLanes }()
	case <-ctx.Done():
		return
	}
	s.mu.Lock()
	waits := u.count > 0 && api.Now().Sub(u.arrived) < longestRenewal
	s.mu.Unlock()
	if !waits || ctx.Err() != nil {
		return
	}
	ttl, since := s.extend(ctx, id)
	s.mu.Lock()
	defer s.mu.Unlock()
	if ttl > 0 {
		u.renewed = max(u.renewed, since)
	}
	if u.count > 0 {
		u.timer.Reset(max(ttl/3, livegate.SlowRound))
	}
}

// renewEarly is extendAtLeader for a stream's client, while the gate is open.
func (ls *Leases) renewEarly(stream context.Context, id lease.LeaseID) (time.Duration, api.Uptime) {
	if ls.gate.Shut() != nil {
		return 0, 0
	}
	user, _ := ls.logins.LogIn(stream)
	return ls.extendAtLeader(user, id)
}
