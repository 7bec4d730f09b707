package liveness

import "time"

// The longest gap between a live machine's reports counts for Remembered, up to MaxAllowance.
const Remembered, MaxAllowance = 5 * time.Second, 8 * time.Second

// Lateness is the longest recent gap between the reports of a machine that was alive. An operator that
// is short of CPU hears every machine late. If it took that for silence, it would look at every cluster,
// fall further behind, and in the end force clusters that have a quorum.
type Lateness struct {
	gap time.Duration
	at  time.Time
}

// With returns the lateness after one more gap.
func (l Lateness) With(gap time.Duration, now time.Time) Lateness {
	if gap <= l.gap && now.Sub(l.at) <= Remembered {
		return l
	}
	return Lateness{gap, now}
}

// Allowance is how long a machine must be quiet for that to mean anything; zero in calm times.
func (l Lateness) Allowance(now time.Time) time.Duration {
	if now.Sub(l.at) > Remembered {
		return 0
	}
	return min(2*l.gap, MaxAllowance)
}
