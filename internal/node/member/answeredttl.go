package member

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// The leader counts a lease's time from its grant or renewal, and a client counts it from the reply. A member can be
// held up between the two. So it has the leader start the count again, or else takes the delay off the TTL that it answers.

var errRanOut = errors.New("the lease may have run out while this member was held up")

// ttlLeft is what remains of a TTL that began at that time or later, to the nearest second.
func ttlLeft(ttl int64, since api.Uptime) (int64, error) {
	left := ttl - int64(api.Now().Sub(since).Round(time.Second)/time.Second)
	if left <= 0 { // which a client would take for the lease's certain end
		return 0, errRanOut
	}
	return left, nil
}

// extendAtLeader gives a lease its whole TTL, with no wait for any log. It returns that if it is known to hold, or else zero.
func (m *member) extendAtLeader(user context.Context, id lease.LeaseID) time.Duration {
	var ttl int64
	if !m.node.leads() {
		ttl, _ = m.node.LeaseRenew(context.WithValue(user, onlyExtend{}, true), id) // a failure has no TTL
	} else if found := m.lessor.Lookup(id); found != nil && m.node.mayRenew(user, found) {
		ttl = m.lessor.prolong(id)
	}
	return time.Duration(max(ttl, 0)) * time.Second
}

// restartIfLate takes a time from which a lease has its whole TTL, and returns a later one if that is old.
// It at most doubles the delay.
func (m *member) restartIfLate(user context.Context, id lease.LeaseID, since api.Uptime) api.Uptime {
	late := api.Now().Sub(since)
	if late < livegate.SlowRound {
		return since
	}
	user, cancel := context.WithTimeout(user, min(late, livegate.BriefWait))
	defer cancel()
	_ = pace.Poll(user, func() (bool, error) { // or the old time stands
		began := api.Now()
		if m.extendAtLeader(user, id) == 0 {
			return false, nil
		}
		since = began
		return true, nil
	})
	return since
}

// grantInTime stands before the gate, which may hold a reply back too.
func (m *member) grantInTime(ctx context.Context, grant func() (any, error)) (any, error) {
	began := api.Now()
	reply, err := grant()
	if err != nil {
		return nil, err
	}
	granted := reply.(*pb.LeaseGrantResponse)
	user, _ := m.logIn(ctx)
	if granted.TTL, err = ttlLeft(granted.TTL, m.restartIfLate(user, lease.LeaseID(granted.ID), began)); err != nil {
		return nil, livegate.UnknownOutcome(err)
	}
	return granted, nil
}
