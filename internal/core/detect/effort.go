package detect

import (
	"math/bits"
	"time"
)

// A member that says nothing may be paused, deadlocked, or only short of CPU or waiting for its disk. A restart or a
// recovery mends the first two, and makes the others worse. Its agent can tell them apart by asking the kernel.

const (
	// GlimpseEvery is how often an agent looks at a member whose word is overdue.
	GlimpseEvery = 100 * time.Millisecond
	// BusyLimit is how long a silent member can count as busy. One that spins would otherwise never be replaced.
	BusyLimit = 20 * time.Second
	// busyLingers covers the alarms that a member's silence has raised, which last until the next election.
	busyLingers = Grace
)

// A Glimpse is what the kernel shows of a process at one moment.
type Glimpse struct {
	// Runnable is set if one of its threads is running, or waits for a core.
	Runnable bool
	// Faults counts the pages that it has had to wait for its disk to read. Waiting alone shows nothing, since a disk may hang.
	Faults uint64
}

// Effort tells from glimpses whether a silent member is at work. Its zero value says that it is not.
type Effort struct {
	// worked has a bit for each of the last eight glimpses of this silence, which is set if that showed work.
	worked uint8
	last   Glimpse
	// heard is when the silence began, and until is when the member no longer counts as busy.
	heard, until time.Time
}

// See takes a glimpse of a member that was last heard at that time.
func (e *Effort) See(g Glimpse, heard, now time.Time) {
	if !heard.Equal(e.heard) {
		e.worked, e.last, e.heard = 0, g, heard
	}
	e.worked <<= 1
	if g.Runnable || g.Faults > e.last.Faults {
		e.worked |= 1
	}
	e.last = g
	// A process that is deadlocked still has timers, and one glimpse may catch one of them.
	if bits.OnesCount8(e.worked) >= 3 && e.worked&1 != 0 {
		e.until = now.Add(min(busyLingers, BusyLimit-now.Sub(heard)))
	}
}

// Busy reports whether the member is silent for its work's sake, or has just been.
func (e *Effort) Busy(now time.Time) bool { return now.Before(e.until) }
