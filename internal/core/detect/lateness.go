package detect

import "time"

// The longest gap between a live machine's reports counts for remembered, up to maxAllowance.
const remembered, maxAllowance = 5 * time.Second, 8 * time.Second

// lateness is the longest recent gap between the reports of a machine that was alive. An operator that
// is short of CPU hears every machine late. If it took that for silence, it would look at every cluster,
// fall further behind, and in the end force clusters that have a quorum.
type lateness struct {
	gap time.Duration
	at  time.Time
}

// with returns the lateness after one more gap.
func (l lateness) with(gap time.Duration, now time.Time) lateness {
	if gap <= l.gap && now.Sub(l.at) <= remembered {
		return l
	}
	return lateness{gap, now}
}

// allowance is how long a machine must be quiet for that to mean anything; zero in calm times.
func (l lateness) allowance(now time.Time) time.Duration {
	if now.Sub(l.at) > remembered {
		return 0
	}
	return min(2*l.gap, maxAllowance)
}
