package detect

import (
	"slices"
	"time"
)

// A process's pauses count for pausesLife. With stutterAt long ones in that time, it stutters.
const pausesLife, stutterAt = 4 * Timeout, 3

// Pauses has the times that a process lately went without running, the oldest first.
type Pauses []pause

type pause struct {
	lasted time.Duration
	ended  time.Time
}

// With returns the pauses after one that has just ended.
func (ps Pauses) With(lasted time.Duration, now time.Time) Pauses {
	return append(slices.DeleteFunc(ps, func(p pause) bool { return now.Sub(p.ended) > pausesLife+lasted }), pause{lasted, now})
}

// Latency is the second longest. One hiccup is then nothing, and a process that is starved only in bursts
// does not seem well between them.
func (ps Pauses) Latency(now time.Time) time.Duration { return ps.longest(2, now) }

// Stutters reports whether the process has been slow so often that there is no need to see if it passes.
func (ps Pauses) Stutters(now time.Time) bool { return ps.longest(stutterAt, now) >= Slow }

// longest returns the nth longest pause. Time in a later pause does not age it, or no two long ones would count together.
func (ps Pauses) longest(n int, now time.Time) time.Duration {
	var recent []time.Duration
	var paused time.Duration
	for _, p := range slices.Backward(ps) {
		if now.Sub(p.ended)-paused <= pausesLife {
			recent = append(recent, p.lasted)
		}
		paused += p.lasted
	}
	if len(recent) < n {
		return 0
	}
	slices.Sort(recent)
	return recent[len(recent)-n]
}
