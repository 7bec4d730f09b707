package place

import (
	"maps"
	"slices"

	"requorum/internal/core/scheduling"
)

// A small zone and the store may be all that is left of a site. A takeover and the ledger could then meet in one machine, whose
// restart would stop them both. So while a zone is away, they agree to meet in the store, which has no disk to go back (rule 19).

// Duty says what the store must take part in. Each includes the one before.
type Duty uint8

const (
	// NoDuty leaves the store a place like any other.
	NoDuty Duty = iota
	// InTakeovers has every survivor seal it. A ledger that finds it unsealed need then doubt no machine.
	InTakeovers
	// InWrites has it hold every write that some operator lacks. A survivor that seals it need then doubt none either.
	InWrites
)

// Anchor is the store's duty as the ledger has it.
type Anchor struct {
	Now Duty `json:"now"`
	// Was is the duty before, until the change is held. Meanwhile the greater is kept to, and only the lesser relied on.
	Was Duty `json:"was"`
	// Since is the revision at which the record was written.
	Since int64 `json:"-"`
}

// Duty returns the one that the store should have in a set. It has a price if the store fails, so it is given only where it helps.
func (s Site) Duty(now Set, gone func(Holder) bool) Duty {
	smallest := holdersPerZone
	for _, holders := range now {
		if holders[0].Machine != "" {
			smallest = min(smallest, len(holders))
		}
	}
	left, _ := now.weigh(func(holder Holder) bool { return !gone(holder) })
	switch {
	case len(now) != fewest || !slices.Contains(left, Store) || smallest > 2:
		return NoDuty
	case len(left) < fewest:
		return InWrites
	case smallest == 1 && slices.ContainsFunc(s.Machines, now.leavesOut): // a ledger can do without either of two
		return InTakeovers
	}
	return NoDuty
}

func (s Set) leavesOut(m scheduling.Machine) bool {
	return s[byZone(m)] == nil && s[byRack(m)] == nil && s[byMachine(m)] == nil
}

// Anchored returns the record that is to replace the view's on the way to a duty, or false if there is none yet.
// One change ends before the next begins, and none begins that the holders which answer, and are trusted, could not hold.
func (v View) Anchored(wanted Duty, answering Floors, held int64) (Anchor, bool) {
	now := v.Anchor.Now
	if v.Anchor.Was != now {
		return Anchor{Now: now, Was: now}, held >= v.Anchor.Since
	}
	if !v.Heirs.Store {
		wanted = NoDuty
	}
	return Anchor{Now: wanted, Was: now}, wanted != now && len(v.Places.Away(v.History, answering)) == 0
}

// KeepsTo reports whether a duty binds the ledger and its survivors.
func (v View) KeepsTo(duty Duty) bool {
	return max(v.Anchor.Now, v.Anchor.Was) >= duty && (v.Places.Now.Has(TheStore) || v.Places.Was.Has(TheStore))
}

// excused returns the replies with no machine in doubt, if the store is among them and everyone has kept to a duty.
func (v View) excused(replies Replies, duty Duty) Replies {
	if !v.KeepsTo(duty) || min(v.Anchor.Now, v.Anchor.Was) < duty || !v.Heirs.Store || replies[TheStore].Blank() {
		return replies
	}
	replies = maps.Clone(replies)
	for holder, k := range replies {
		if holder.Machine != "" {
			k.Restarted = ""
			replies[holder] = k
		}
	}
	return replies
}

// inStore returns the revision that the store has in the ledger's own epoch.
func (v View) inStore(replies Replies) int64 {
	if floor := replies[TheStore].Floor; floor.Epoch() == v.History.Epoch() {
		return v.History.Shared(floor)
	}
	return 0
}

// dutiful returns how much of what two places hold is also where the store's duty wants it.
func (v View) dutiful(replies Replies, held int64) int64 {
	if !v.KeepsTo(InWrites) {
		return held
	}
	reached := v.inStore(replies)
	if len(v.Heirs.IDs) > 0 {
		reached = max(reached, v.withHeirs(v.withoutStrangers(replies), held))
	}
	return min(held, reached)
}
