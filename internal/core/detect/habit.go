package detect

import (
	"math"
	"time"
)

// Two remedies cost little if they turn out to be needless: an election that fails no write, and the replacement of a mirror.
// A member that is kept waiting asks for those long before any time-out. This file decides how soon. At rest nobody waits,
// so nothing is timed and nothing is sent.

const (
	// Unusual is a wait after which it is worth asking the other side for a sign of life. Nine writes in ten take a fifth of it.
	Unusual = AnswerWait
	// LeaderWait is the least time that a leader has to give that sign, before its followers elect another.
	LeaderWait = Timeout / 10
	// SaveWait is the least time that a disk or a mirror has for a small save, before it is overdue.
	SaveWait = Unusual + LeaderWait
	// A large save has longer, as if it were written at saveBytesPerSecond. That is a quarter of a small cloud disk's speed.
	saveBytesPerSecond = 32 << 20
	// A wait is overdue only once it is habitFactor times the longest of late, which counts half as much after each habitHalfLife.
	habitFactor, habitHalfLife = 2, 15 * Timeout
)

// Habit is the longest wait of one kind that was lately seen. Load lengthens the waits, and with them the patience, so a
// busy member is not taken for a dead one. Each needless remedy doubles the patience too. The zero value has seen no wait.
type Habit struct {
	longest time.Duration
	at      time.Time
}

// With returns the habit after one more wait has ended.
func (h Habit) With(waited time.Duration, now time.Time) Habit {
	if waited < Unusual || waited <= h.lately(now) {
		return h
	}
	return Habit{min(waited, Timeout), now}
}

func (h Habit) lately(now time.Time) time.Duration {
	if h.longest == 0 {
		return 0
	}
	return time.Duration(float64(h.longest) * math.Exp2(-float64(now.Sub(h.at))/float64(habitHalfLife)))
}

// Patience is how long the next wait may last before it is overdue.
func (h Habit) Patience(least time.Duration, now time.Time) time.Duration {
	return max(least, habitFactor*h.lately(now))
}

// ForSave is the patience with a save of so many bytes.
func (h Habit) ForSave(bytes int64, now time.Time) time.Duration {
	return h.Patience(SaveWait+time.Duration(bytes)*(time.Second/saveBytesPerSecond), now)
}

// Stopwatch times a wait by the waiter's own running. A process that was paused or starved has heard nothing either, and must
// not hold that against the other side.
type Stopwatch struct {
	// Ran is the time so far.
	Ran  time.Duration
	last time.Time
}

// StopwatchEvery is how often a Stopwatch must be read to count all of the time.
const StopwatchEvery = Timeout / 100

// StartStopwatch returns one that begins now.
func StartStopwatch(now time.Time) Stopwatch { return Stopwatch{last: now} }

// Read brings it up to date.
func (s *Stopwatch) Read(now time.Time) time.Duration {
	s.Ran, s.last = s.Ran+min(now.Sub(s.last), 2*StopwatchEvery), now
	return s.Ran
}
