package seeded

import (
	"time"

	"requorum/internal/core/fleet"
)

// tenantLeases is the truth about the TTLs of the tenant's leases. The wait itself is a lease in the database, which is
// not modelled: a generation is taken to grant again exactly when the wait that its history began with has passed.
type tenantLeases struct {
	// longestGranted is the longest that a client has been granted since the last override opened.
	longestGranted time.Duration
	// awaited is the bound that the last new history began with.
	awaited time.Duration
	// storedBound is what the backup store has.
	storedBound time.Duration
	// unupgraded is a volume whose member is of a release that grants any lease without asking.
	unupgraded fleet.VolumeID
}

// leaseBound is what the member reports.
func (p *process) leaseBound() time.Duration {
	if p.disk.id == p.w.tenantLeases.unupgraded {
		return 0
	}
	return fleet.LeaseBound{}.Covering(max(p.w.mix.tenantLease, p.state.longestLease)).Longest
}

// revokeOrder is the person's --revoke-leases, which they give only where the plan asks for it.
func (w *world) revokeOrder() *time.Duration {
	if w.ledger.record.LeaseBound.Known {
		return nil
	}
	return new(time.Minute)
}

// outwaited checks that a generation which an override led to grants a lease only when every earlier one has run
// out for its holder. Any call that was answered may have been a renewal.
func (w *world) outwaited(old fleet.Generation, by fleet.Override) {
	l := &w.tenantLeases
	longest, wait := max(w.mix.tenantLease, l.longestGranted), fleet.LeaseWait(l.awaited)
	if by.ShortensWait {
		longest = min(longest, by.RevokeLeases)
	}
	if renewed, ever := w.truth.lastAsked[old]; ever && w.now+wait < renewed+longest {
		w.breach("no lock has two holders", "a lease of %s was renewed %s ago, and the wait is %s", longest, w.now-renewed, wait)
	}
	l.longestGranted = 0
}
