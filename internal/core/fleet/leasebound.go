package fleet

import "time"

const (
	// OrdinaryLease is the least bound. A tenant's lease of up to this TTL is granted without a word to the ledger.
	// It is the TTL of a session of etcd's Go client, and of a lock that names no lease.
	OrdinaryLease = time.Minute
	// MaxRevokeLeases is the highest bound that an override waits out. Above it, a person must name a lower one.
	MaxRevokeLeases = 24 * time.Hour
)

// LeaseBound is what a cluster's record knows of the TTLs of its tenant's leases (rule 10).
type LeaseBound struct {
	// Longest never falls. A member grants no longer lease until it has been raised.
	Longest time.Duration `json:"longest,omitzero"`
	// Known is set once Longest also covers the leases that were granted without asking: those that came with
	// an import, and those of members of an earlier release.
	Known bool `json:"known,omitzero"`
}

// Covering returns the bound, raised if need be to cover a TTL. It is rounded up, so that a tenant whose
// TTLs vary seldom has to wait for the ledger.
func (b LeaseBound) Covering(ttl time.Duration) LeaseBound {
	step := time.Minute
	if ttl > 2*time.Hour {
		step = time.Hour
	}
	b.Longest = max(b.Longest, OrdinaryLease, (ttl + step - 1).Truncate(step))
	return b
}

// LeaseWait is how long the holder of a lease may go on believing in it, by a clock that runs a tenth slower than ours.
func LeaseWait(ttl time.Duration) time.Duration {
	return (ttl + ttl/10 + time.Second - 1).Truncate(time.Second)
}

// RaiseLeaseBound lets a member of a generation grant a TTL. An override that is on record has taken its wait from the bound already.
func (c *Cluster) RaiseLeaseBound(of Identity, ttl time.Duration) *Refusal {
	if c.UID != of.UID || c.Generation != of.Generation() || c.Override != nil {
		return Refuse(Mismatch, "generation %d of %s has been given up", of.Generation(), c.Spec.Name)
	}
	c.LeaseBound = c.LeaseBound.Covering(ttl)
	return nil
}

// Awaited returns the TTL that an override waits out. ordered is the person's --revoke-leases, or nil.
func (b LeaseBound) Awaited(ordered *time.Duration) (time.Duration, *Refusal) {
	const advice = "Add --revoke-leases with the longest TTL under which the tenant holds a lock"
	switch {
	case ordered != nil && b.Known:
		return min(*ordered, b.Longest), nil
	case ordered != nil:
		return *ordered, nil
	case !b.Known:
		return 0, Refuse(Mismatch, "the ledger does not know how long the tenant's leases are, and an override must wait them out. %s", advice)
	case b.Longest > MaxRevokeLeases:
		return 0, Refuse(Mismatch, "the tenant has taken a lease of up to %s, and no lease could be granted for longer than that. %s", b.Longest, advice)
	}
	return b.Longest, nil
}

// Revocation asks a rewrite to end the tenant's leases. An override goes back in time, so a lock that was released would
// otherwise come back, and one that was taken since would have two holders.
type Revocation struct {
	// Bound is the TTL that is waited out. Every lease ends in that wait, and none is granted or renewed.
	Bound time.Duration `json:"bound,omitzero"`
	// The rest are found only in records of earlier releases, whose overrides revoked the leases of up to UpTo at once.
	UpTo    time.Duration `json:"upTo,omitzero"`
	After   Generation    `json:"after,omitzero"`
	GivenUp time.Duration `json:"givenUp,omitzero"`
}
