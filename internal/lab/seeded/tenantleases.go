package seeded

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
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

// leaseBlows are aimed blows. In each, the tenant asks for ever longer leases while a majority is hidden and given up.
var leaseBlows = []fault{
	{"longer leases while a majority is given up", once(func(w *world, leader *process) {
		w.askForLongerLeases()
		w.hideMajority(leader)
	})},
	{"longer leases while the ledger is lost", once(func(w *world, leader *process) {
		w.watchLedger()
		w.askForLongerLeases()
		w.after(nil, w.between(0, 5*time.Second), func() {
			if w.calm == 0 && !leader.dead {
				if w.hideMajority(leader); w.chance(0.3) {
					w.storeDown++
					w.lasting("the store's outage", func() { w.storeDown-- })
				}
				loseLedger(w, aim{})
			}
		})
	})},
	{"longer leases from a member that is not upgraded", once(func(w *world, leader *process) {
		w.tenantLeases.unupgraded = leader.disk.id
		w.edit(func(c *fleet.Cluster) { c.LeaseBound = fleet.LeaseBound{} })
		w.askForLongerLeases()
		w.after(nil, w.between(5*time.Second, 15*time.Second), func() {
			if w.calm == 0 && !leader.dead {
				w.hideMajority(leader)
			}
		})
	})},
}

func (w *world) askForLongerLeases() {
	ttl := w.mix.tenantLease
	w.every(nil, time.Second, func() {
		if p := pick(w, w.processes); p != nil && w.calm == 0 {
			ttl += 2 * time.Minute
			asked := ttl
			w.after(p.actor, w.latency(), func() { p.grant(asked) })
		}
	})
}

// leaseBound is what the member reports.
func (p *process) leaseBound() time.Duration {
	if p.disk.id == p.w.tenantLeases.unupgraded {
		return 0
	}
	return fleet.LeaseBound{}.Covering(max(p.w.mix.tenantLease, p.state.longestLease)).Longest
}

// grant is a client's request for a lease that is longer than any before.
func (p *process) grant(ttl time.Duration) {
	w, asked := p.w, p.w.now
	if !p.gateOpen() || p.leaseBound() != 0 && !w.raiseLeaseBound(p.id, ttl) {
		return
	}
	round := p.gate.Begin()
	p.propose(payload{lease: ttl, done: func(*entry) {
		p.succeed(round)
		p.pass(round, func() {
			w.count("longer lease granted")
			w.tenantLeases.longestGranted = max(w.tenantLeases.longestGranted, ttl)
			w.truth.lastAsked[p.id.Generation()] = max(w.truth.lastAsked[p.id.Generation()], asked)
		})
	}})
}

// raiseLeaseBound is an operator's part. It is reached even from behind a partition, which may have ended for a moment.
func (w *world) raiseLeaseBound(of fleet.Identity, ttl time.Duration) bool {
	next := w.ledger.record.Clone()
	if w.ledger.down > 0 || w.ledger.ended || w.storeDown > 0 || next.RaiseLeaseBound(of, ttl) != nil {
		return false
	}
	w.tenantLeases.storedBound = max(w.tenantLeases.storedBound, next.LeaseBound.Longest)
	w.decideOn(plan.LongerLease{By: of, TTL: ttl})
	return true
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
