package diskshare

import "time"

const (
	// slack is how much of its share a user can save up. It makes up for late timers, and lets an occasional write go at once.
	slack = 20 * time.Millisecond
	// mostOwed bounds one wait, since a job's peer may take a longer silence for a failure.
	mostOwed = 500 * time.Millisecond
)

// TimeFor is how long some work takes at this rate, which must not be zero.
func (r Rate) TimeFor(c Cost) time.Duration {
	return time.Duration(float64(c) / float64(r) * float64(time.Second))
}

// A Pacer holds one user to its share. Its zero value is ready for use.
type Pacer struct {
	// paid is when the user's share will have covered all of its work.
	paid time.Duration
}

// Spend counts some work.
func (p *Pacer) Spend(c Cost, share Rate, now time.Duration) {
	if share > 0 {
		p.paid = min(max(p.paid, now-slack)+share.TimeFor(c), now+mostOwed)
	}
}

// Owed is how long the user must wait before its next work.
func (p *Pacer) Owed(now time.Duration) time.Duration { return max(p.paid-now, 0) }

const (
	// Any word replaces one that is older than freshFor, and a word is forgotten after trueFor.
	freshFor, trueFor = 300 * time.Millisecond, 2 * time.Second
)

// Heard is the smallest share that a tenant has on its other machines, as those have lately said. Its zero value has heard nothing.
type Heard struct {
	share Rate
	at    time.Duration
}

// Hear takes one machine's word. A machine whose disk has no limit says nothing.
func (h *Heard) Hear(share Rate, now time.Duration) {
	if share > 0 && (h.share == 0 || share <= h.share || now-h.at > freshFor) {
		h.share, h.at = max(share, leastShares[Tenant]), now
	}
}

// Share is zero if no machine has a limit.
func (h *Heard) Share(now time.Duration) Rate {
	if now-h.at > trueFor {
		return 0
	}
	return h.share
}
