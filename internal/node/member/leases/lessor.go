package leases

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// Lessor stands between etcd's lessor and its server. It puts a lease's renewals, its checkpoints
// and its revocation in one order, so that a renewal which is answered holds for its whole TTL.
type Lessor struct {
	lease.Lessor
	etcd   *etcdserver.EtcdServer
	member Member
	copy   Copy
	bound  *Bound
	clock  etcdhooks.LeaseClock
	// due has the only leases that the server tries to revoke.
	due chan []*lease.Lease
	// settledAt is the last beat, if no outage was then left to repay.
	settledAt atomic.Int64

	mu sync.Mutex
	// term is the one in which it leads, or zero.
	term fleet.Term
	// served is when the last round that succeeded in that term began. Only what ran out earlier is revoked.
	served time.Time
	// doomed may have a revocation in the log, and noting a checkpoint that is not yet applied.
	doomed map[*lease.Lease]bool
	noting map[lease.LeaseID]*lease.Lease
	// noted is when each lease's last checkpoint of this term was made, if that was lately.
	noted map[lease.LeaseID]time.Time
}

func (l *Lessor) ExpiredLeasesC() <-chan []*lease.Lease { return l.due }

// Recover is called as a snapshot is installed.
func (l *Lessor) Recover(be backend.Backend, deleter lease.RangeDeleter) {
	l.Lessor.Recover(be, deleter)
	l.bound.learn(be, l.Lessor)
	l.copy.Learn(be)
}

// Promote is called as a term's first entry is applied. Before its own, a revocation may yet be in the log.
func (l *Lessor) Promote(extend time.Duration) {
	_, term := etcdhooks.ConsistentIndex(l.etcd).ConsistentApplyingIndex()
	if term != uint64(l.member.RaftTerm()) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.term == fleet.Term(term) { // an empty entry in mid-term, which Raft logs for a change that it drops
		return
	}
	if l.term != 0 {
		l.Lessor.Demote() // which releases the renewals that wait for a revocation
	}
	l.term, l.served, l.noted = fleet.Term(term), time.Time{}, nil
	clear(l.doomed)
	l.Lessor.Promote(extend)
}

func (l *Lessor) Demote() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.term = 0
	clear(l.doomed)
	l.Lessor.Demote()
}

// StartAfresh gives every lease its whole TTL and some grace, as a new leader does. It is for the cutover of an
// adoption, since the copy has heard of no renewal until then.
func (l *Lessor) StartAfresh(grace time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.term != 0 {
		l.Lessor.Demote()
		l.Lessor.Promote(grace)
	}
	l.noting, l.noted = nil, nil
}

// Checkpointed reports whether the log has a time left for a lease.
func (l *Lessor) Checkpointed(one *lease.Lease) bool { return l.clock.Logged(one) != 0 }

// LeadsIn is this member's term as leader, once it has applied every earlier term. Otherwise it is zero.
func (l *Lessor) LeadsIn() fleet.Term {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.term
}

// settled reports whether the leases' times are true: no outage or pause is waiting to be repaid.
func (l *Lessor) settled() bool {
	return api.Now().Sub(api.Uptime(l.settledAt.Load())) < pace.ChoreEvery+LastCall
}

func ttlOf(l *lease.Lease) time.Duration { return time.Duration(l.TTL()) * time.Second }

// extend gives a lease its whole TTL here, even if it has run out, unless it is doomed. It reports
// whether that is so, and whether a new leader would give it as much.
func (l *Lessor) extend(id lease.LeaseID) (extended, lasting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.Lookup(id)
	switch {
	case found == nil || l.term == 0 || l.WaitLeft() > 0:
		return false, false
	case l.doomed[found]:
		if found.Remaining() > 0 {
			l.clock.Set(found, l.served)
		}
		return false, false
	}
	l.clock.Set(found, time.Now().Add(ttlOf(found)))
	return true, l.noting[id] != found && l.clock.Logged(found) == 0
}

// prolong is extend for a caller that has made no round. It returns the TTL if that is known to hold, and otherwise zero.
// A leader that has just woken from a pause may have been deposed.
func (l *Lessor) prolong(id lease.LeaseID) int64 {
	found := l.Lookup(id)
	if _, lasting := l.extend(id); !lasting || found == nil || !l.settled() {
		return 0
	}
	return found.TTL()
}

// Renew looks again after etcd's own, which may have waited for the log, and ignores a failure there.
// The server repeats a renewal that gets ErrNotPrimary.
func (l *Lessor) Renew(id lease.LeaseID) (int64, error) {
	if l.WaitLeft() > 0 { // a follower refuses these itself, and this is the leader's own check
		return -1, lease.ErrNotPrimary
	}
	l.extend(id)
	ttl, err := l.Lessor.Renew(id)
	if err != nil {
		return ttl, err
	}
	if _, lasting := l.extend(id); !lasting {
		return -1, lease.ErrNotPrimary
	}
	return ttl, nil
}

// checkpointBy keeps a checkpoint from undoing a renewal that comes between its reckoning and its entry,
// and from charging a lease for an outage.
func (l *Lessor) checkpointBy(every time.Duration, settled func() bool, propose lease.Checkpointer) lease.Checkpointer {
	return func(ctx context.Context, req *pb.LeaseCheckpointRequest) error {
		if req.Checkpoints[0].Remaining_TTL == 0 { // a renewal's own
			return propose(ctx, req)
		}
		l.mu.Lock()
		term := l.term
		req.Checkpoints = l.withoutRepeats(req.Checkpoints, every)
		if len(req.Checkpoints) == 0 {
			l.mu.Unlock()
			return nil
		}
		l.noting = map[lease.LeaseID]*lease.Lease{} // etcd makes one batch at a time
		owed := !settled()
		for _, c := range req.Checkpoints {
			found := l.Lookup(lease.LeaseID(c.ID))
			switch {
			case found == nil || found.Remaining() > time.Duration(c.Remaining_TTL)*time.Second:
				c.Remaining_TTL = 0
			case c.Remaining_TTL > found.TTL(): // it was reckoned for an earlier lease with this ID
				c.Remaining_TTL = 0
			case owed: // the last value again, since leaving it out would end the series
				c.Remaining_TTL = int64(l.clock.Logged(found) / time.Second)
			}
			if c.Remaining_TTL != 0 {
				l.noting[found.ID] = found
			}
		}
		l.mu.Unlock()
		err := propose(ctx, req)
		// etcd hides a time-out. Once a later entry is applied, this one has been or never will be.
		_ = pace.Poll(ctx, func() (bool, error) { return term == 0 || l.LeadsIn() != term || l.member.Barrier(ctx) == nil, nil }) // ctx never ends
		l.mu.Lock()
		defer l.mu.Unlock()
		l.noting = nil
		return err
	}
}

// withoutRepeats leaves a lease one series of checkpoints. etcd schedules the next as it applies one, and so
// begins another series at each renewal. The caller holds the lock.
func (l *Lessor) withoutRepeats(due []*pb.LeaseCheckpoint, every time.Duration) []*pb.LeaseCheckpoint {
	now := time.Now()
	if l.noted == nil {
		l.noted = map[lease.LeaseID]time.Time{}
	}
	maps.DeleteFunc(l.noted, func(_ lease.LeaseID, at time.Time) bool { return now.Sub(at) >= every })
	return slices.DeleteFunc(due, func(c *pb.LeaseCheckpoint) bool {
		_, repeat := l.noted[lease.LeaseID(c.ID)]
		if !repeat {
			l.noted[lease.LeaseID(c.ID)] = now
		}
		return repeat
	})
}

// TermFor is asked just before one of etcd's own requests goes to Raft. A revocation or a checkpoint
// is true only for the leader that made it, and gets its term, or zero if it is no longer true.
// A checkpoint says nothing of a lease that has ended since, as its ID may have passed to another.
func (l *Lessor) TermFor(r *pb.InternalRaftRequest) fleet.Term {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range r.LeaseCheckpoint.GetCheckpoints() {
		if found := l.Lookup(lease.LeaseID(c.ID)); found == nil || found != l.noting[found.ID] {
			c.Remaining_TTL = 0
		}
	}
	if r.LeaseRevoke != nil {
		found := l.Lookup(lease.LeaseID(r.LeaseRevoke.ID))
		if found == nil || l.term == 0 || !l.doomed[found] && time.Now().Add(min(found.Remaining(), time.Hour)).After(l.served) {
			return 0
		}
		l.doomed[found] = true
	}
	return l.term
}

// noteServed lets what had run out when a round began be revoked.
func (l *Lessor) noteServed(term fleet.Term, began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.term == term {
		l.served = began
	}
	maps.DeleteFunc(l.doomed, func(doomed *lease.Lease, _ bool) bool { return l.Lookup(doomed.ID) != doomed })
}

// onlyRepeats begins no more revocations while some are under way. etcd works on each batch by itself, so on a
// slow member the batches pile up, and every call waits behind them. It finds those that are left out again.
func (l *Lessor) onlyRepeats(expired []*lease.Lease) []*lease.Lease {
	l.mu.Lock()
	defer l.mu.Unlock()
	for doomed := range l.doomed {
		if l.Lookup(doomed.ID) == doomed {
			return slices.DeleteFunc(expired, func(one *lease.Lease) bool { return !l.doomed[one] })
		}
	}
	return expired
}

// repay gives the leases what an outage took from them.
func (l *Lessor) repay(o gate.Outage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.clock.Move(func(one *lease.Lease, expiry time.Time, logged time.Duration) time.Time {
		if l.doomed[one] {
			return expiry
		}
		return now.Add(o.Left(expiry.Sub(now), ttlOf(one), cmp.Or(logged, ttlOf(one))))
	})
}
