package fleet

import (
	"fmt"
	"slices"
)

// Use is what a copy is on record for. It decides whether the copy counts toward a majority and when it
// may be destroyed, and never whether its entries may be read (rule 18).
type Use string

// The uses.
const (
	Counted Use = "counted" // a member's volume, or a mirror in force of the generation that last opened
	Spare   Use = "spare"   // it counts for nobody, and goes once it has been read and the cluster is whole
	Kept    Use = "kept"    // it may hold writes that the cluster lacks, and goes only with the cluster
	Doomed  Use = "doomed"  // its destruction is ordered. A call can't be withdrawn, so nothing is built on it
)

// Copy is a volume or a mirror that may hold some of a cluster's writes.
type Copy struct {
	// Volume is the volume, or else that of the mirror's member.
	Volume VolumeID `json:"volume"`
	Mirror MirrorID `json:"mirror,omitempty"`
	// Machine is a mirror's keeper. Only the scheduler knows a volume's.
	Machine MachineID `json:"machine,omitempty"`
	Use     Use       `json:"use"`
	// Joins is set if it may have entries of the history that last opened, and can be relied on to keep them.
	Joins bool `json:"-"`
}

// String names the copy for people.
func (c Copy) String() string {
	name := string(c.Volume)
	if c.Mirror != "" {
		name = "the mirror of " + name
	}
	if c.Machine == "" {
		return name
	}
	return fmt.Sprintf("%s on %s", name, c.Machine)
}

// Copies lists every copy on record: the members' volumes, the retired ones, and then the mirrors.
func (c Cluster) Copies() []Copy {
	all := make([]Copy, 0, len(c.Members)+len(c.Retired)+len(c.Mirrors))
	for _, m := range c.Members {
		all = append(all, Copy{Volume: m.Volume, Use: Counted, Joins: !m.Fresh || m.Role != Joining})
	}
	for _, r := range c.Retired {
		use := r.Use()
		all = append(all, Copy{Volume: r.Volume, Use: use, Joins: use != Doomed && !r.Fresh && c.ledToOpened(r.Member.Generation(), r.Volume)})
	}
	for _, m := range c.Mirrors {
		all = append(all, c.CopyOf(m))
	}
	return all
}

// CopyOf returns a mirror's entry in that list.
func (c Cluster) CopyOf(m Mirror) Copy {
	g := m.Of.Generation()
	entry := Copy{Volume: m.Of.Volume, Mirror: m.ID, Machine: m.Keeper, Use: Spare}
	switch {
	case m.State == Discarded:
		entry.Use = Doomed
	case m.Keep:
		entry.Use = Kept
	case m.State == InForce && g == c.Opened:
		entry.Use = Counted
	}
	entry.Joins = entry.Use != Doomed && g <= c.Opened && c.ledToOpened(g, "")
	return entry
}

// Use is what a retired volume is on record for.
func (r Retired) Use() Use {
	switch {
	case r.Keep:
		return Kept
	case r.Deleting:
		return Doomed
	}
	return Spare
}

// ledToOpened reports whether a generation is not known to be of another history than the one that last opened.
// A volume's record has only the generation that issued its ID, so the loss that names the volume says more.
func (c Cluster) ledToOpened(g Generation, v VolumeID) bool {
	loss, ended := c.Losses.Of(v)
	if !ended {
		loss, ended = c.Losses.Ending(g)
	}
	return !c.WasSkipped(g) && (!ended || loss.Opened >= c.Opened)
}

// ListFound puts a mirror on record that a keeper has shown and the record lacks, and reports whether it did.
// One of a later generation shows the record to be old, and is left to the rebuild that follows. A recovery that is under way is not disturbed.
func (c *Cluster) ListFound(t MirrorTestimony) bool {
	busy := c.Phase != Open && c.Blocked == nil || c.Hold != nil || c.Deleting
	if busy || t.Of.UID != c.UID || c.Mirror(t.ID) != nil || t.Of.Generation() > c.Generation {
		return false
	}
	c.Mirrors = append(c.Mirrors, Mirror{ID: t.ID, Of: t.Of, Keeper: t.Machine, State: Idle})
	return true
}

// NoteUploaded orders the destruction of a kept copy that the store now has. The loss of the override
// that gave it up, if there is one, lists it from then on.
func (c *Cluster) NoteUploaded(kept Copy, override Generation) {
	if m := c.Mirror(kept.Mirror); m != nil {
		m.State, m.Keep = Discarded, false
	}
	for i, r := range c.Retired {
		if kept.Mirror == "" && r.Volume == kept.Volume {
			c.Retired[i].Keep, c.Retired[i].Deleting = false, true
		}
	}
	listed := Copy{Volume: kept.Volume, Mirror: kept.Mirror, Use: Kept}
	c.Losses = slices.Clone(c.Losses)
	for i, loss := range c.Losses {
		if loss.Override == override && !slices.Contains(loss.Uploaded, listed) {
			c.Losses[i].Uploaded = append(slices.Clip(loss.Uploaded), listed)
		}
	}
}
