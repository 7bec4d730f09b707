package intake

import (
	"time"

	"requorum/internal/core/fleet"
)

const (
	// burst is how much unused allowance a cluster can save up.
	burst = time.Second
	// A write that gives something up may overdraw the allowance by overdraft. It then goes ahead of all other writes.
	overdraft = time.Second
	// mostAtOnce is how many members could each begin one large write before any has applied another's.
	mostAtOnce = 7
)

// An Allowance holds a cluster to its limits on writes and bytes. Its zero value limits nothing.
//
// Members need not talk to share it. Each applies every write, whichever member took it, so each can keep the whole
// cluster's account. It adds only the writes that it has begun itself and has yet to answer.
type Allowance struct{ writes, bytes account }

// account is the balance of one limit.
type account struct {
	perSecond int64
	// paidUntil is when the limit will have paid for all that has been applied.
	paidUntil time.Duration
	underWay  int64
}

// Limit changes the limits. One that changes forgets its debt.
func (a *Allowance) Limit(l fleet.Limits) {
	a.writes.limit(l.WritesPerSecond)
	a.bytes.limit(l.BytesPerSecond)
}

// Wait returns how long it will be until another write may begin, or zero if it may now. A write of any size may begin while
// some allowance is left, so that one which is larger than a second's worth is slowed down and not shut out.
func (a *Allowance) Wait(givesUp bool, now time.Duration) time.Duration {
	most := burst
	if givesUp {
		most += overdraft
	}
	return max(max(a.writes.owed(now), a.bytes.owed(now))-most+1, 0)
}

// Begin counts a write of this member's own, until End.
func (a *Allowance) Begin(bytes int64) { a.writes.underWay++; a.bytes.underWay += bytes }

// End is called once for each Begin, whatever has become of the write.
func (a *Allowance) End(bytes int64) { a.writes.underWay--; a.bytes.underWay -= bytes }

// Applied charges for a write that any member took.
func (a *Allowance) Applied(bytes int64, now time.Duration) {
	a.writes.charge(1, now)
	a.bytes.charge(bytes, now)
}

func (a *account) limit(perSecond int64) {
	if perSecond != a.perSecond {
		a.perSecond, a.paidUntil = perSecond, 0
	}
}

func (a *account) timeFor(amount int64) time.Duration {
	if a.perSecond == 0 {
		return 0
	}
	return time.Duration(float64(amount) / float64(a.perSecond) * float64(time.Second))
}

func (a *account) owed(now time.Duration) time.Duration {
	return max(a.paidUntil-now, 0) + a.timeFor(a.underWay)
}

// charge leaves out a debt that the members together could not have allowed. Such writes are old ones, on which this
// member is catching up, and the cluster has paid for them already.
func (a *account) charge(amount int64, now time.Duration) {
	if cost := a.timeFor(amount); a.paidUntil-now < mostAtOnce*max(cost, burst/2) {
		a.paidUntil = max(a.paidUntil, now) + cost
	}
}
