// Package leasing is how an agent asks the operators for its members' leases (rule 11) and certificates.
package leasing

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	renewalsPerLease = 6
	// A renewal is sent to a second operator only after this share of the time between two of them.
	// The first may be slow because it is busy, and then so are the others.
	hedgesPerPeriod = 10
	// firstRetry follows a failure, and doubles up to the time between renewals.
	firstRetry = 500 * time.Millisecond
	// firstPeriod stands for that time until an operator has said how long a lease is.
	firstPeriod = 2 * time.Second
)

// Keeper renews one machine's leases. A member that is refused waits for the next renewal, or for
// the operator that opens its generation to call for one: in a storm most machines have such a member.
type Keeper struct {
	operators *Operators
	members   func() []fleet.Identity
	take      func(asked api.Uptime, grant api.LeaseGrant)
	period    atomic.Int64
	wake      chan struct{}

	mu   sync.Mutex
	soon map[fleet.Identity]bool
}

// NewKeeper returns a keeper for the members, which hands each grant to take with the time at which it asked.
func NewKeeper(o *Operators, members func() []fleet.Identity, take func(api.Uptime, api.LeaseGrant)) *Keeper {
	k := &Keeper{operators: o, members: members, take: take, wake: make(chan struct{}, 1), soon: map[fleet.Identity]bool{}}
	k.period.Store(int64(firstPeriod))
	return k
}

// Soon has one member's lease asked for without delay. It never blocks.
func (k *Keeper) Soon(id fleet.Identity) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.soon[id] = true
	k.rouse()
}

func (k *Keeper) rouse() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *Keeper) takeSoon() []fleet.Identity {
	k.mu.Lock()
	defer k.mu.Unlock()
	defer clear(k.soon)
	return slices.Collect(maps.Keys(k.soon))
}

// Run renews every member's lease until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var due time.Time
	for retry := time.Duration(0); ; {
		members, began := k.takeSoon(), time.Now()
		all := retry > 0 || !began.Before(due)
		if all {
			members = k.members()
		}
		err := k.Now(ctx, "", members)
		switch period := time.Duration(k.period.Load()); {
		case err != nil:
			if retry == 0 && ctx.Err() == nil {
				slog.Warn("can't renew the lease", "err", err)
			}
			retry = min(max(2*retry, firstRetry), period)
			due = time.Now().Add(retry)
		case all:
			retry, due = 0, began.Add(period)
		case began.Add(period).Before(due): // the lease is shorter than it was
			due = began.Add(period)
		}
		select {
		case <-time.After(time.Until(due)):
		case <-k.wake:
		case <-ctx.Done():
			return
		}
	}
}

// Now asks for the members' leases, of the named operator first if there is one.
func (k *Keeper) Now(ctx context.Context, operator string, members []fleet.Identity) error {
	if len(members) == 0 {
		return nil
	}
	asked, hedge := api.Now(), max(hedgeAfter, time.Duration(k.period.Load())/hedgesPerPeriod)
	grant, err := ask(ctx, k.operators, operator, hedge, api.RenewLease, api.LeaseRequest{Members: members})
	if err != nil {
		return err
	}
	if period := int64(max(grant.Duration/renewalsPerLease, api.ReportEvery)); k.period.Swap(period) > period {
		k.rouse()
	}
	k.take(asked, grant)
	return nil
}
