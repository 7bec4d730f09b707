package leases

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
// That leader may have a successor, which counts from its own start. Only a round shows how early that can have been.

var errRanOut = errors.New("the lease may have run out while this member was held up")

// ttlLeft is what remains of a TTL that began at that time or later, to the nearest second.
func ttlLeft(ttl int64, since api.Uptime) (int64, error) {
	left := ttl - int64(api.Now().Sub(since).Round(time.Second)/time.Second)
	if left <= 0 { // which a client would take for the lease's certain end
		return 0, errRanOut
	}
	return left, nil
}

// countsFrom must be asked before a lease is extended. Every leader then counts its TTL from that time or later,
// since a new one adds an election's time-out.
func (ls *Leases) countsFrom() api.Uptime {
	return min(api.Now(), ls.gate.Proved().Add(ls.etcd.Cfg.ElectionTimeout()))
}

// proveIfLate lets a member that was held up once name whole TTLs again. Where every round is slow, it would only hold up the reply.
func (ls *Leases) proveIfLate(ctx context.Context) {
	if now := api.Now(); ls.countsFrom() < now && !ls.gate.Slow() {
		ls.gate.TryRound(ctx)
	}
}

// extendAtLeader gives a lease its whole TTL, with no wait for any log. It returns that if it is known to hold from since, or else zero.
func (ls *Leases) extendAtLeader(user context.Context, id lease.LeaseID) (_ time.Duration, since api.Uptime) {
	var ttl int64
	since = ls.countsFrom()
	if !ls.leads() {
		ttl, _ = ls.etcd.LeaseRenew(context.WithValue(user, onlyExtend{}, true), id) // a failure has no TTL
	} else if found := ls.lessor.Lookup(id); found != nil && ls.logins.MayRenew(user, found) {
		ttl = ls.lessor.prolong(id)
	}
	return time.Duration(max(ttl, 0)) * time.Second, since
}

// restartIfLate has the leader count again if it was asked long ago, and returns the time from which that holds, or else zero.
func (ls *Leases) restartIfLate(user context.Context, id lease.LeaseID, asked api.Uptime) (since api.Uptime) {
	late := api.Now().Sub(asked)
	if late < livegate.SlowRound {
		return 0
	}
	ls.proveIfLate(user)
	user, cancel := context.WithTimeout(user, min(late, livegate.BriefWait))
	defer cancel()
	_ = pace.Poll(user, func() (bool, error) { // or the old time stands
		ttl, from := ls.extendAtLeader(user, id)
		if ttl > 0 {
			since = from
		}
		return ttl > 0, nil
	})
	return since
}

// GrantInTime stands before the gate, which may hold a reply back too. An earlier copy of the call may have made the grant, up to age ago.
func (ls *Leases) GrantInTime(ctx context.Context, age time.Duration, grant func() (any, error)) (any, error) {
	began := api.Now().Add(-age)
	reply, err := grant()
	if err != nil {
		return nil, err
	}
	granted := reply.(*pb.LeaseGrantResponse)
	user, _ := ls.logins.LogIn(ctx)
	if granted.TTL, err = ttlLeft(granted.TTL, max(began, ls.restartIfLate(user, lease.LeaseID(granted.ID), began))); err != nil {
		return nil, livegate.UnknownOutcome(err)
	}
	return granted, nil
}
