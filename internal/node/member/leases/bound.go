package leases

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/member/proposing"
	"requorum/internal/node/pace"
)

// Bound is the longest TTL that this member may grant, since an override waits only for the bound on record (rule 10).
// A TTL that any member has granted is on record already. So it is needed only once, and not again while the ledger is down.
type Bound struct {
	mu sync.Mutex
	// granted is the longest that the database has shown, and told the last that the agent said is on record.
	granted, told time.Duration
	// wanted counts the grants that wait for each higher bound.
	wanted map[time.Duration]int
}

func boundFor(ttl time.Duration) time.Duration { return fleet.LeaseBound{}.Covering(ttl).Longest }

// State returns the bound, and a higher one if a grant waits for that.
func (b *Bound) State() (bound, wanted time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	bound = boundFor(max(b.granted, b.told))
	for higher := range b.wanted {
		if higher > bound {
			wanted = max(wanted, higher)
		}
	}
	return bound, wanted
}

func (b *Bound) covers(ttl time.Duration) bool {
	bound, _ := b.State()
	return ttl <= bound
}

// want shows a bound in the member's state until withdraw is called.
func (b *Bound) want(bound time.Duration) (withdraw func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wanted == nil {
		b.wanted = map[time.Duration]int{}
	}
	b.wanted[bound]++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.wanted[bound]--
		if b.wanted[bound] == 0 {
			delete(b.wanted, bound)
		}
	}
}

// learn reads a database that has just been opened.
func (b *Bound) learn(be backend.Backend, leases lease.Lessor) {
	longest := etcddb.LongestGrant(be)
	for _, l := range leases.Leases() {
		if l.ID != etcddb.WaitLease {
			longest = max(longest, ttlOf(l))
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.granted = max(b.granted, longest)
}

// Applied follows each request. It notes a long grant in the database, for this member's next start and for joiners.
func (b *Bound) Applied(r *pb.InternalRaftRequest, be backend.Backend, leases lease.Lessor) {
	if ttl := etcddb.NoteLongestGrant(be, leases, r); ttl > 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.granted = max(b.granted, ttl)
	}
}

// Raise takes the agent's word that a bound is on record.
func (b *Bound) Raise(longest time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.told = max(b.told, longest)
}

// WithinBound holds a longer grant back until the bound has been raised. It does so as the grant is proposed, so that
// one which etcd refuses, as for want of a login, raises nothing.
func (ls *Leases) WithinBound(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		grant, ok := req.(*pb.LeaseGrantRequest)
		if !ok || grant.TTL <= 0 || grant.TTL > lease.MaxLeaseTTL { // etcd raises the first to its minimum, and refuses the second
			return handler(ctx, req)
		}
		var refused atomic.Pointer[error] // a second proposal is checked beside the call
		reply, err := handler(proposing.WithLastCheck(ctx, func() error {
			err := ls.AwaitBound(ctx, time.Duration(grant.TTL)*time.Second)
			if err != nil {
				refused.Store(&err)
			}
			return err
		}), req)
		if why := refused.Load(); why != nil {
			return nil, *why
		}
		return reply, err
	}
}

// raiseWait leaves a grant time to commit before etcd's own time-out.
const raiseWait = 5 * time.Second

// AwaitBound returns once a lease with that TTL may be granted.
func (ls *Leases) AwaitBound(ctx context.Context, ttl time.Duration) error {
	b := ls.lessor.bound
	if b.covers(ttl) {
		return nil
	}
	defer b.want(boundFor(ttl))()
	ls.gate.Announce() // so that the agent is sent the state now
	ctx, cancel := context.WithTimeout(ctx, raiseWait)
	defer cancel()
	if pace.Poll(ctx, func() (bool, error) { return b.covers(ttl), nil }) != nil {
		bound, _ := b.State()
		return status.Errorf(codes.Unavailable, "requorum: a lease of over %s must first be put on record, and the ledger or the backup store did not answer", bound)
	}
	return nil
}
