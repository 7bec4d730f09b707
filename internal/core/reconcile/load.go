package reconcile

import (
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
)

const (
	// CalmFor is how long no look must have been in a hurry before repairs go on, so that they take nothing from
	// recoveries and from the first writes. They wait for LongestHold at most. Both grow with the clusters that are
	// down, by a millisecond and by pollApart each: a large storm lasts longer, and has longer lulls.
	CalmFor, LongestHold = 500 * time.Millisecond, 5 * time.Second
	// pollApart spaces the looks that no news asked for, at clusters that wait for the scheduler.
	pollApart, longestPoll = 10 * time.Millisecond, time.Minute
)

// Load is how busy an operator is with all of its clusters.
type Load struct {
	// Down and Degraded count the reconcilers of that Standing.
	Down, Degraded int64
	// Shut counts the hot recoveries, at every operator, whose gates have yet to open.
	Shut int64
	// LastHurry is when any of them last gave a Hurry.
	LastHurry time.Time
}

// HoldRepairs is how much longer a cluster that has waited since then should leave its repairs.
func (l Load) HoldRepairs(now, since time.Time) time.Duration {
	if l.LastHurry.IsZero() {
		return 0
	}
	calm, longest := CalmFor+time.Duration(l.Down)*time.Millisecond, LongestHold+time.Duration(l.Down)*pollApart
	return min(l.LastHurry.Add(calm).Sub(now), since.Add(longest).Sub(now))
}

// Poll is how long a cluster that waits for the scheduler goes without a look, if it has no news.
func (l Load) Poll(urgent bool) time.Duration {
	among := l.Down
	if !urgent {
		among += l.Degraded
	}
	return min(time.Duration(among)*pollApart, longestPoll)
}

// Standing is where a cluster counts in the load.
type Standing uint8

// The standings. A cluster that is blocked, new or being deleted is not counted.
const (
	Uncounted Standing = iota
	Degraded
	Down
)

func standingOf(c *fleet.Cluster, urgent bool) Standing {
	switch {
	case c.Blocked != nil || c.Opened == 0 || c.Deleting:
		return Uncounted
	case urgent:
		return Down
	}
	return Degraded
}

// NeedOf places a look in the queue. Recoveries that are under way go first, oldest first: thousands that
// took turns at their looks would all end last. Of the clusters that take writes, those with the fewest voters go first,
// since one more failure would cost them most. Equals go in the order that they asked.
func NeedOf(c *fleet.Cluster, urgent, first bool, since, now time.Time) admission.Request {
	r := admission.Request{Class: admission.Repair, Priority: c.Spec.Priority, Since: now, Queued: now}
	switch {
	case c.Opened == 0:
	case !urgent:
		r.Class = exposureOf(c)
	case c.Blocked != nil || c.Deleting:
		r.Class = admission.Fragile
	case c.Phase != fleet.Open:
		r.Class, r.Since, r.HeadStart = admission.Down, since, longestPoll
	case first:
		r.Class, r.Since = admission.Down, since
	default: // it waits for volumes
		r.Class = admission.Overtake
	}
	return r
}

// exposureOf goes by the record alone. After a zone's loss nearly every cluster lacks a member, but only those that were
// recovered have fewer than three voters on record.
func exposureOf(c *fleet.Cluster) admission.Class {
	voters := 0
	for _, m := range c.Members {
		if m.Role == fleet.Voter {
			voters++
		}
	}
	switch voters {
	case 1:
		return admission.OneCopy
	case 2:
		return admission.NoSpare
	}
	return admission.Repair
}
