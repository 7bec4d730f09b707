package leases

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// A renewal needs a round and a call to the leader, and a poll asks the leader anyway. So its Question names the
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
func (ls *Leases) renewWithPoll(stream context.Context, id lease.LeaseID) *polledRenewal {
	r, p := &polledRenewal{arrived: api.Now(), lease: ls.lessor.Lookup(id)}, &ls.waiting
	user, _ := ls.logins.LogIn(stream)
	if r.lease == nil || !ls.logins.MayRenew(user, r.lease) {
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
func (r *polledRenewal) stands(user context.Context, ls *Leases) bool {
	return r != nil && !r.old() && r.term.Load() == ls.etcd.Term() && ls.lessor.Lookup(r.lease.ID) == r.lease && ls.logins.MayRenew(user, r.lease)
}

// Polled are the renewals that go with one poll.
type Polled []*polledRenewal

// waitingRenewals wait for the next poll.
type waitingRenewals struct {
	mu       sync.Mutex
	renewals Polled
}

// TakePolled returns the renewals for a poll that begins now. It leaves out the old ones. They were refused,
// or a write was their round, and a late poll must not prolong their leases.
func (ls *Leases) TakePolled() Polled {
	ls.waiting.mu.Lock()
	defer ls.waiting.mu.Unlock()
	taken := slices.DeleteFunc(ls.waiting.renewals, (*polledRenewal).old)
	ls.waiting.renewals = nil
	return taken
}

// Question is what the poll carries to the leader.
func (rs Polled) Question() (ids []byte) {
	for _, r := range rs {
		ids = binary.BigEndian.AppendUint64(ids, uint64(r.lease.ID))
	}
	return ids
}

// RenewPolled answers with a byte for each lease. It leaves out one whose renewal would wait for the log.
func (l *Lessor) RenewPolled(ids []byte) (made []byte) {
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

// Hear takes the answer of the leader of a term, as RenewPolled made it.
func (rs Polled) Hear(made []byte, term fleet.Term) {
	for i, mark := range made[:min(len(made), len(rs))] {
		if mark == 1 {
			rs[i].term.Store(uint64(term))
		}
	}
}
