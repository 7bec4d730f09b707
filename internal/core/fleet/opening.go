package fleet

import (
	"slices"
	"time"
)

// maxOpenings bounds the history that every write of a cluster's record carries.
const maxOpenings = 16

// OpenedAt is when a generation opened to clients.
type OpenedAt struct {
	Generation Generation `json:"generation"`
	At         time.Time  `json:"at"`
}

// NoteOpening records that the current generation opens now.
func (c *Cluster) NoteOpening(now time.Time) {
	kept := c.Openings[max(0, len(c.Openings)-maxOpenings+1):]
	c.Openings = append(slices.Clone(kept), OpenedAt{c.Generation, now})
}

// OpenedAfter returns the first generation after g whose opening is still on record.
func (c Cluster) OpenedAfter(g Generation) Generation {
	if i := slices.IndexFunc(c.Openings, func(o OpenedAt) bool { return o.Generation > g }); i >= 0 {
		return c.Openings[i].Generation
	}
	return c.Opened
}

// GivenUpSince returns the generations of each history that an override ended after a time, as far as the openings show.
func (c Cluster) GivenUpSince(since time.Time) (histories []Gap) {
	var before Generation
	for _, l := range c.Losses {
		next := slices.IndexFunc(c.Openings, func(o OpenedAt) bool { return o.Generation > l.Opened })
		if next >= 0 && c.Openings[next].At.After(since) {
			histories = append(histories, Gap{After: before, Before: l.Opened + 1})
		}
		before = l.Opened
	}
	return histories
}

// LastOverride returns the opening that the last override led to, if that is still on record.
func (c Cluster) LastOverride() (_ OpenedAt, found bool) {
	for _, l := range slices.Backward(c.Losses) {
		if i := slices.IndexFunc(c.Openings, func(o OpenedAt) bool { return o.Generation > l.Opened }); i >= 0 {
			return c.Openings[i], true
		}
	}
	return OpenedAt{}, false
}
