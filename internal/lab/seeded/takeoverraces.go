package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
)

// Some races take too many steps in a row for random trouble to find. Each begins on a calm ledger with two zones, a and b, and the store.
var takeoverRaces = []func(t *takeoverTrial, old *ledgerState, a, b place.Holder){
	// A holder loses its seal and is admitted again, before the survivor has its other seals.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		c := t.claimant("op1")
		t.press(c, b)
		t.loseDisk(b)
		t.run(old, a, b, place.TheStore)
		t.press(c, place.TheStore)
		next := t.press(c, b, place.TheStore)
		t.write(old)
		t.run(old, a, b)
		t.run(next, b, place.TheStore)
	},
	// An operator is replaced, the ledger is cut off from its places, and the one that was replaced wakes.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		replaced := t.claimant("op2")
		t.loseDisk(place.Holder{Operator: "op2"})
		t.run(old, t.all...)
		t.write(old)
		t.idle = t.w.chance(0.5)
		t.run(old, old.Heirs.Holders()...)
		t.run(t.press(replaced, a, b), a, b)
	},
	// An operator that is a place is replaced. Its new disk holds a write with one zone, and its old one takes over with the rest.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		op2 := place.Holder{Operator: "op2"}
		t.site.Operators["op2"], t.idle = "z2", false
		t.run(old, t.all...)
		replaced := t.claimant("op2")
		t.loseDisk(op2)
		t.idle = true
		t.run(old, t.all...)
		t.idle = false
		t.run(old, op2, b)
		t.run(t.press(replaced, a, place.TheStore), a, place.TheStore)
	},
	// A ledger that was taken over moves to machines that have not heard of that.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.moveSite(2, 1)
		t.run(old, t.all...)
		t.run(t.press(t.claimant("op1"), a, b), a, b)
		t.run(old)
		t.idle = false
		t.run(old, t.all[len(t.all)-2:]...)
	},
	// One of the two places that have a write loses its disk.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.write(old)
		t.run(old, a, b)
		t.loseDisk(b)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), a, place.TheStore)
	},
	// A holder is put back to before its seal, and the old ledger reaches it.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.keepCopy(b)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), b, place.TheStore)
		t.putBack(b)
		t.run(old, a, b)
		t.write(old)
		t.run(old, a, b)
	},
	// One of the two places that have a write is put back to before it.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.keepCopy(b)
		t.write(old)
		t.run(old, a, b)
		t.putBack(b)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), a, place.TheStore)
	},
	// The store is to be in every takeover, which the places may have yet to hear. A survivor seals the zones, and one is put back.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.duty, t.idle = place.InTakeovers, false
		t.run(old, pick(t.w, [][]place.Holder{nil, t.all})...)
		t.keepCopy(a)
		t.run(t.press(t.claimant("op1"), a, b), a, b)
		t.putBack(a)
		t.run(old, a, place.TheStore)
	},
	// The store has that duty, and a survivor seals it. The other zone is put back, and the old ledger reaches only the zones.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.duty, t.idle = place.InTakeovers, false
		t.run(old, t.all...)
		t.keepCopy(b)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), b, place.TheStore)
		t.putBack(b)
		t.run(old, a, b)
	},
	// The store has a duty, which may be about to end. The zones take writes without it, and one is put back.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.duty, t.idle = pick(t.w, []place.Duty{place.InTakeovers, place.InWrites}), false
		t.run(old, t.all...)
		t.keepCopy(b)
		t.duty = pick(t.w, []place.Duty{place.NoDuty, t.duty})
		t.run(old, a, b)
		t.putBack(b)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), b, place.TheStore)
	},
	// The store stops breaking ties for the ledger, and a survivor seals it even so.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.tieless, t.idle = true, false
		t.run(old, a, pick(t.w, []place.Holder{a, b}), place.TheStore)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), a, b)
	},
	// Three epochs each reach one place, and the second lacks the write of the first.
	func(t *takeoverTrial, old *ledgerState, a, b place.Holder) {
		t.write(old)
		t.run(old, a)
		t.run(t.press(t.claimant("op1"), b, place.TheStore), b)
		t.run(t.press(t.claimant("op2"), a, place.TheStore), place.TheStore)
		t.run(t.press(t.claimant("op0"), a, b), a, b)
	},
}

// stepsPerStage is nearly always enough for whatever can happen.
const stepsPerStage = 60

func (t *takeoverTrial) stage(race func(t *takeoverTrial, old *ledgerState, a, b place.Holder)) {
	t.site.Operators["op2"] = "z0"
	t.moveSite(2, 1)
	old, n := t.replicas[0].committed, len(t.all)
	t.run(old, t.all...)
	t.idle = true
	t.run(old, t.all...)
	race(t, old, t.all[n-2], t.all[n-1])
	t.idle = false
}

func (t *takeoverTrial) reachOnly(who any, holders []place.Holder) {
	t.cut[who] = map[place.Holder]bool{}
	for _, holder := range t.all {
		t.cut[who][holder] = !slices.Contains(holders, holder)
	}
}

// run lets a generation's replicas call some holders for a while. Their earlier reads are given up.
func (t *takeoverTrial) run(generation *ledgerState, reach ...place.Holder) {
	for _, r := range filter(t.replicas, func(r *ledgerReplica) bool { return r.committed == generation }) {
		r.read = nil
		for range stepsPerStage {
			t.reachOnly(r, reach)
			t.step(r)
		}
	}
}

func (t *takeoverTrial) claimant(self fleet.OperatorID) *claimant {
	t.epoch++
	c := &claimant{self: self, own: t.disk(place.Holder{Operator: self}), epoch: t.epoch, granted: place.Replies{}}
	t.claimants = append(t.claimants, c)
	return c
}

// press lets a claimant call some holders until it has taken over, or can get no further. It returns the newest generation.
func (t *takeoverTrial) press(c *claimant, reach ...place.Holder) *ledgerState {
	t.reachOnly(c, append(reach, place.Holder{Operator: c.self}))
	for i := 0; i < stepsPerStage && slices.Contains(t.claimants, c); i++ {
		t.claim(c)
	}
	return t.replicas[len(t.replicas)-1].committed
}
