// Package leasing is how an agent keeps its machine's lease (rule 11), and asks the operators for certificates.
package leasing

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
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

// Keeper renews a machine's lease at the operators, and hears from them which of its members' generations are open.
// A member that is not covered waits for the next renewal, or for the operator that opens its generation.
type Keeper struct {
	// Copies, if set before Run, gives the versions for api.LeaseRequest.Copies.
	Copies func([]fleet.Identity) map[fleet.VolumeID]int64
	// Sooner, if set before Run, is the part of a period by which the second renewal comes early. Agents that
	// start together must not renew together, since a grant can bring a write for each of their volumes.
	Sooner float64

	operators *Operators
	members   func() []fleet.Identity
	lease     *Lease
	take      func(api.LeaseGrant)
	period    atomic.Int64
	wake      chan struct{}

	mu   sync.Mutex
	soon map[fleet.Identity]bool
}

// NewKeeper returns a keeper for the members, which renews the lease and then hands each grant to take.
func NewKeeper(o *Operators, lease *Lease, members func() []fleet.Identity, take func(api.LeaseGrant)) *Keeper {
	k := &Keeper{operators: o, lease: lease, members: members, take: take, wake: make(chan struct{}, 1), soon: map[fleet.Identity]bool{}}
	k.period.Store(int64(firstPeriod))
	return k
}

// Soon has the operators asked about one member without delay. It never blocks.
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

// Run renews the lease until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var due time.Time
	for retry := time.Duration(0); ; {
		members, began := k.takeSoon(), time.Now()
		all := retry > 0 || !began.Before(due)
		var err error
		if all { // with no members too: the first must not wait for a lease, and the machine may be a warden
			err = k.Now(ctx, "", k.members())
		} else if len(members) > 0 {
			err = k.Now(ctx, "", members)
		}
		switch period := time.Duration(k.period.Load()); {
		case err != nil:
			if retry == 0 && ctx.Err() == nil {
				slog.Warn("can't renew the lease", "err", err)
			}
			retry = min(max(2*retry, firstRetry), period)
			due = time.Now().Add(retry)
		case all:
			retry, due, k.Sooner = 0, began.Add(period-time.Duration(k.Sooner*float64(period))), 0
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

// Now renews the lease and asks about the members, at the named operator first if there is one.
func (k *Keeper) Now(ctx context.Context, operator string, members []fleet.Identity) error {
	has := k.lease.List()
	request := api.LeaseRequest{Members: members, Has: has.Stamp}
	if k.Copies != nil {
		request.Copies = k.Copies(members)
	}
	asked, hedge := api.Now(), max(hedgeAfter, time.Duration(k.period.Load())/hedgesPerPeriod)
	grant, err := ask(ctx, k.operators, operator, hedge, api.RenewLease, request)
	if err != nil {
		return err
	}
	if period := int64(max(grant.Duration/renewalsPerLease, api.ReportEvery)); k.period.Swap(period) > period {
		k.rouse()
	}
	k.lease.read(asked, cmp.Or(grant.List, has), grant.Duration)
	k.take(grant)
	return nil
}
