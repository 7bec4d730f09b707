package strain

import (
	"math"
	"time"
)

const (
	// LeastWait is the shortest wait that can count as slow. A shorter one is lost in what a write takes anyway.
	LeastWait = 4 * time.Millisecond
	// slowFactor is how many times as long as another a slow wait is. Work therefore never moves back to where it has just left.
	slowFactor = 4
)

// Slower reports whether a wait is so much longer than another that it is worth avoiding.
func Slower(wait, than time.Duration) bool { return wait >= LeastWait && wait >= slowFactor*than }

// Usual is how long a wait takes in good times. It is zero until one has been seen.
type Usual time.Duration

// Usual follows shorter waits within seconds, since the first ones may have been those of a busy start.
// Longer ones become usual only in about an hour.
const usualFalls, usualRises = 2 * time.Second, 30 * time.Minute

// After returns what is usual once waits have had that length for some time. A wait of zero is none.
func (u Usual) After(wait, lasted time.Duration) Usual {
	if u == 0 || wait <= 0 {
		return max(u, Usual(wait))
	}
	pace := usualRises
	if wait < time.Duration(u) {
		pace = usualFalls
	}
	share := min(lasted, time.Second).Seconds() / pace.Seconds()
	return Usual(math.Round(float64(u) * math.Pow(float64(wait)/float64(u), share)))
}

// ExceededBy reports whether a wait is far longer than usual.
func (u Usual) ExceededBy(wait time.Duration) bool { return u != 0 && Slower(wait, time.Duration(u)) }

// Trouble is the way in which a machine is slower than it used to be.
type Trouble uint32

// The troubles. Reports carry their numbers.
const (
	NoTrouble Trouble = iota
	SlowDisk
	ShortOfCPU
)

// Load is the work that a machine has been given.
type Load struct {
	// CPU is how much of its cores, or of its quota, its own members use.
	CPU Percent
	// Written is how many bytes its disk takes in a second.
	Written int64
}

const (
	// muchWithheld is the share from which the full fleet's clusters waited (journal/decisions/slow-machines.md).
	muchWithheld Percent = 30
	// A machine's own load can be why it is slow if its members use ownCPU, or if it writes twice what it used to, and ownWrites or more.
	ownCPU    Percent = 50
	ownWrites         = 2 << 20
	// writtenOver is how far back the average of those writes reaches.
	writtenOver = time.Minute
)

// Past is how a machine has fared so far. Only its agent knows that.
type Past struct {
	sync, delay Usual
	// written is the average of Load.Written, while its syncs were as quick as usual.
	written float64
}

// After returns the past once a reading has held for some time.
func (p Past) After(r Reading, load Load, lasted time.Duration) Past {
	if !p.sync.ExceededBy(r.Sync) {
		p.written += (float64(load.Written) - p.written) * min(lasted.Seconds()/writtenOver.Seconds(), 1)
	}
	p.sync, p.delay = p.sync.After(r.Sync, lasted), p.delay.After(max(r.Delay, time.Microsecond), lasted)
	return p
}

// Trouble compares a reading with the past. It finds none that the machine's own load explains, since that would follow any move.
func (p Past) Trouble(r Reading, load Load) Trouble {
	switch {
	case load.CPU >= ownCPU:
		return NoTrouble
	case r.Withheld >= muchWithheld || p.delay.ExceededBy(r.Delay):
		return ShortOfCPU
	case p.sync.ExceededBy(r.Sync) && float64(load.Written) < max(2*p.written, ownWrites):
		return SlowDisk
	}
	return NoTrouble
}

// Warning is what an agent tells its members while the machine's waits are far longer than usual. A wait that is not so is zero.
type Warning struct {
	Sync  time.Duration `json:"sync,omitzero"`
	Delay time.Duration `json:"delay,omitzero"`
	// Busy is set if the machine's cores are, so that the members' own work could be why they wait.
	Busy bool `json:"busy,omitzero"`
}

// WarnEvery is how often a warning is repeated, and WarningLife is how long it counts.
const WarnEvery, WarningLife = 500 * time.Millisecond, 1500 * time.Millisecond

// busyCores is the share from which a machine has next to no idle time.
const busyCores Percent = 80

// Warning is given a reading, and the delay that has lasted. It reports false if there is nothing to warn of.
func (p Past) Warning(r Reading, delay time.Duration, load Load) (w Warning, due bool) {
	w.Busy = r.CPU >= busyCores || load.CPU >= ownCPU
	if p.sync.ExceededBy(r.Sync) {
		w.Sync = r.Sync
	}
	if p.delay.ExceededBy(delay) {
		w.Delay = delay
	}
	return w, w.Sync+w.Delay > 0
}
