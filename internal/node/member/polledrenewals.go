package member

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// A renewal needs a round and a call to the leader, and a poll asks the leader anyway. So its question names the
// leases that wait, and the leader's answer says which it has renewed. Any other is renewed after the round, by etcd.

const (
	// maxPolledRenewals keeps the leader's answer, which reads wait for too, within about a millisecond.
	maxPolledRenewals = 512
	leaseIDBytes      = 8
)

// polledRenewal is one that goes with the next poll.
type polledRenewal struct {
	arrived api.Uptime
	lease   *lease.Lease
	// term is that of the leader which has made it, or zero.
	term atomic.Uint64
}

// renewWithPoll returns nil if it won't.
func (m *member) renewWithPoll(stream context.Context, id lease.LeaseID) *polledRenewal {
	r, p := &polledRenewal{arrived: api.Now(), lease: m.lessor.Lookup(id)}, &m.node.port.polls
	user, _ := m.logIn(stream)
	if r.lease == nil || !m.node.mayRenew(user, r.lease) {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.renewals) == maxPolledRenewals {
		return nil
	}
	p.renewals = append(p.renewals, r)
	return r
}

func (r *polledRenewal) old() bool { return api.Now().Sub(r.arrived) > livegate.SlowRound }

// stands reports whether it is as good as a renewal made now, after the round: recent, by the same leader, and of the same lease.
func (r *polledRenewal) stands(user context.Context, l *tenantLessor) bool {
	return r != nil && !r.old() && r.term.Load() == l.node.Term() && l.Lookup(r.lease.ID) == r.lease && l.node.mayRenew(user, r.lease)
}

// mayRenew is etcd's rule, by the users that this member has applied. etcd itself words any refusal.
func (n *node) mayRenew(ctx context.Context, l *lease.Lease) bool {
	users := n.AuthStore()
	if !users.IsAuthEnabled() {
		return true
	}
	user, err := n.AuthInfoFromCtx(ctx)
	if err != nil || user == nil {
		return false
	}
	denied := func(key string) bool { return users.IsPutPermitted(user, []byte(key)) != nil }
	return users.IsAdminPermitted(user) == nil || !slices.ContainsFunc(l.Keys(), denied)
}

type polledRenewals []*polledRenewal

// wanted leaves out the old ones. They were refused, or a write was their round, and a late poll must not prolong their leases.
func (rs polledRenewals) wanted() polledRenewals {
	return slices.DeleteFunc(rs, (*polledRenewal).old)
}

func (rs polledRenewals) question() (ids []byte) {
	for _, r := range rs {
		ids = binary.BigEndian.AppendUint64(ids, uint64(r.lease.ID))
	}
	return ids
}

// renewPolled answers with a byte for each lease. It leaves out one whose renewal would wait for the log.
func (l *tenantLessor) renewPolled(ids []byte) (made []byte) {
	for text := range slices.Chunk(ids[:len(ids)-len(ids)%leaseIDBytes], leaseIDBytes) {
		id, mark := lease.LeaseID(binary.BigEndian.Uint64(text)), byte(0)
		if _, lasting := l.extend(id); lasting {
			if _, err := l.Renew(id); err == nil {
				mark = 1
			}
		}
		made = append(made, mark)
	}
	return made
}

func (rs polledRenewals) hear(made []byte, term fleet.Term) {
	for i, mark := range made[:min(len(made), len(rs))] {
		if mark == 1 {
			rs[i].term.Store(uint64(term))
		}
	}
}
