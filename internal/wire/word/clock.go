package word

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

// ahead is how far in the future a word may seem to be signed. The answer that gave the operator's time may have been that late.
const ahead = rpc.LineSilence

// clock is what a machine knows of one run of an operator: its time, and which of its words have been heard.
type clock struct {
	// told is the operator's last reading, which came at the time toldAt.
	told   Moment
	toldAt time.Time
	// past only rises. No word from before it is taken, and heard has the stamps of those that were taken since.
	past  int64
	heard []int64
}

// set takes a reading from the operator itself. An earlier process on this machine may have heard the words from before the first.
func (c *clock) set(m Moment, now time.Time) {
	if m.Run != c.told.Run {
		*c = clock{past: m.Stamp}
	}
	c.told, c.toldAt = m, now
}

// admit refuses a word that is not of the present, and reports whether one that is has come for the first time.
func (c *clock) admit(m Moment, now time.Time) (first bool, _ error) {
	if c.toldAt.IsZero() || m.Run != c.told.Run {
		return false, fleet.Refuse(fleet.Mismatch, "the word is from a run of its operator that does not answer this machine's reports")
	}
	present := c.told.Stamp + int64(now.Sub(c.toldAt))
	c.past = max(c.past, present-int64(Life))
	c.heard = slices.DeleteFunc(c.heard, func(stamp int64) bool { return stamp < c.past })
	switch {
	case m.Stamp < c.past || m.Stamp > present+int64(ahead):
		return false, fleet.Refuse(fleet.Mismatch, "the word is not current: it was signed %v ago", time.Duration(present-m.Stamp))
	case slices.Contains(c.heard, m.Stamp):
		return false, nil
	}
	c.heard = append(c.heard, m.Stamp)
	return true, nil
}
