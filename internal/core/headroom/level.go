package headroom

import "time"

// Level is how a member's clients fare.
type Level uint32

// The levels, from the best to the worst.
const (
	// Easy means that the member has few calls.
	Easy Level = iota
	// Busy means that it has many, and answers them in good time.
	Busy
	// Late means that it answers them, but with little time to spare.
	Late
	// Failing means that its callers give up, or are refused.
	Failing
)

const (
	// Calls are counted for a period, and the level that they show then stands for at least kept.
	period, kept = time.Second, 3 * time.Second
	// A member with under leastCalls in a period is Easy however they fare. Something else is using its machine, and to
	// hold a repair back would only leave clusters short of voters.
	leastCalls = 100
	// A member is Busy if it has manyCalls at a time on average.
	manyCalls = 4
	// It is Late if one call in share is, and Failing if one in share is missed.
	share = 10
	// A call is late once it has used a third of its time-out, or has taken longCall.
	longCall = 500 * time.Millisecond
)

// A Gauge finds a member's level from its calls. It is told the time as a duration since any fixed moment.
type Gauge struct {
	// since is when the period began, and spent sums the times of the calls that have ended in it.
	since, spent        time.Duration
	calls, late, missed int
	// until has the time at which each level lapses.
	until [Failing + 1]time.Duration
}

// Answered counts a call that took so long. Its time-out is zero if it has none.
func (g *Gauge) Answered(took, timeout, now time.Duration) {
	g.count(took, now)
	if took >= longCall || timeout > 0 && took >= timeout/3 {
		g.late++
	}
}

// Missed counts a call that was refused for the load, or whose caller left after so long.
func (g *Gauge) Missed(took, now time.Duration) {
	g.count(took, now)
	g.missed++
}

func (g *Gauge) count(took, now time.Duration) {
	g.endPeriod(now)
	g.calls, g.spent = g.calls+1, g.spent+took
}

func (g *Gauge) endPeriod(now time.Duration) {
	if now-g.since < period {
		return
	}
	shown := [...]bool{Busy: g.spent >= manyCalls*period, Late: g.late*share >= g.calls, Failing: g.missed*share >= g.calls}
	for level, shows := range shown {
		if shows && g.calls >= leastCalls {
			g.until[level] = g.since + period + kept
		}
	}
	g.since, g.spent, g.calls, g.late, g.missed = now, 0, 0, 0, 0
}

// Level returns the worst that has not lapsed.
func (g Gauge) Level(now time.Duration) Level {
	g.endPeriod(now)
	for _, level := range []Level{Failing, Late, Busy} {
		if now < g.until[level] {
			return level
		}
	}
	return Easy
}
