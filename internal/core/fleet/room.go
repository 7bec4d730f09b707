package fleet

import (
	"cmp"
	"time"
)

// Room is how a member's database file stands against its quota.
type Room struct {
	// File is what the quota counts. Used is the part that a defragmentation would keep.
	File, Used, Quota int64
}

const (
	// A defragmentation moves a member's clients and rewrites its file. It is worth that for half of the
	// file and leastGain, if that has been free for idleFor: space that each compaction frees is soon used again.
	leastGain = 64 << 20
	idleFor   = 30 * time.Minute
)

// Quota returns the most that a database may grow to.
func (t Tuning) Quota() int64 { return cmp.Or(t.QuotaBytes, DefaultQuotaBytes) }

// Tight reports whether the file has passed 80% of the quota.
func (r Room) Tight() bool { return r.File > r.Quota/5*4 }

// Ample reports whether puts may go on after the quota was reached. The margin keeps the alarm from flapping.
func (r Room) Ample() bool { return r.File <= r.Quota/10*9 }

// HalfFree reports whether a defragmentation would gain much.
func (r Room) HalfFree() bool { return r.File-r.Used >= max(r.File/2, leastGain) }

// Bloated reports whether a defragmentation pays, given how long the file has been HalfFree. Past
// the 80% of the quota at which people are warned, it pays at once, if it would give a fifth of that back.
func (r Room) Bloated(halfFreeFor time.Duration) bool {
	return r.HalfFree() && halfFreeFor >= idleFor || r.Tight() && r.File-r.Used >= r.Quota/5
}
