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
