// Package detect decides what has failed: a leader, a cluster's majority, a machine, a rack or a zone. It is told
// the time and what was heard, and does no I/O. Every verdict is a hint. It says where to look and how long to
// wait, and no safety rule rests on one.
package detect

import (
	"time"

	"requorum/internal/core/message"
)

// Timeout is etcd's election time-out. Every wait for a failure is a multiple of it, so that a blip which etcd
// would ignore costs no term and no generation.
const Timeout = message.AlarmAfter

const (
	// Beat is the time between a machine's reports.
	Beat = Timeout / 4
	// SweepEvery is how often a judge goes through the machines.
	SweepEvery = Beat / 10
	// Slow is three of Raft's heartbeats. A voter that has not heard its leader for so long asks the other voters,
	// and a leader that waits so long for its disk or the CPU is replaced.
	Slow = 3 * Timeout / 10
	// Grace outlasts an election, a restart or a new connection. It is the wait before a step that is dear to undo.
	Grace = 3 * Timeout
)

// Timing has the waits of one judge.
type Timing struct {
	// SilentAfter is how long a machine goes unheard before it is given up.
	SilentAfter time.Duration
	// Sparse is set where agents leave out every other report if it would be empty. A probe then gets
	// that much less time, so a machine is given up as soon.
	Sparse bool
}

// Default gives a machine up just after its members' peers have raised their alarms.
var Default = Timing{SilentAfter: 6 * Timeout / 5}

func (t Timing) skipped() time.Duration {
	if t.Sparse {
		return Beat
	}
	return 0
}

// longestGap is the most that a punctual machine leaves between two reports. News just before a beat puts off the next but one.
func (t Timing) longestGap() time.Duration { return Beat + t.skipped()*5/4 }

// LateAfter is how long after a report the next is missed.
func (t Timing) LateAfter() time.Duration { return 2*Beat + t.skipped() }

// Patience is how long a direct request to a machine that is not late waits for its answer.
func (t Timing) Patience() time.Duration { return max(t.SilentAfter-2*Beat, Beat) }

// lastChance is what is left of SilentAfter when a machine is late.
func (t Timing) lastChance() time.Duration { return max(t.Patience()-t.skipped(), Beat) }

// ProbeLimit ends a probe before the looks that the same missed report set off, so that they can act on it.
func (t Timing) ProbeLimit() time.Duration { return t.lastChance() - 3*SweepEvery }
