package fleet

import (
	"maps"
	"slices"
)

// Overwrites counts the snapshots that have replaced a volume's database, under any of its members.
// Raft sends them unasked, so only the volume can tell that its keys are now another member's.
type Overwrites uint64

// Ruling says whether a member's keys may be shown to clients. A later one is greater, so a member
// keeps the greatest that it has heard, and those that come late or twice change nothing.
type Ruling uint64

// Bars reports whether the member must answer no client.
func (r Ruling) Bars() bool { return r%2 == 1 }

// Round is the cluster's Rulings when this one was made.
func (r Ruling) Round() uint64 { return uint64(r / 2) }

// Ruling bars a member whose keys are wrong, or might be.
func (c Cluster) Ruling(m Member) Ruling {
	if c.Dispute != "" || m.Unsound() || m.Doubted {
		return Ruling(2*c.Rulings + 1)
	}
	return Ruling(2 * c.Rulings)
}

// Unsound reports whether the member's data is known to be wrong.
func (m Member) Unsound() bool { return m.Evict != nil && m.Evict.Unsound }

// Sides has the volumes on each side of a dispute, the retired ones last. It leaves out the condemned.
func (c Cluster) Sides() (sides [][]VolumeID) {
	byNumber := map[int][]VolumeID{}
	for _, m := range c.Members {
		if m.Side != 0 && !m.Unsound() {
			byNumber[m.Side] = append(byNumber[m.Side], m.Volume)
		}
	}
	for _, r := range c.Retired {
		if r.Side != 0 {
			byNumber[r.Side] = append(byNumber[r.Side], r.Volume)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		sides = append(sides, byNumber[number])
	}
	return sides
}

// SideOf returns the volumes that are known to have the same keys as v, and v.
func (c Cluster) SideOf(v VolumeID) []VolumeID {
	for _, side := range c.Sides() {
		if slices.Contains(side, v) {
			return side
		}
	}
	return []VolumeID{v}
}

// Condemn marks a volume's data as wrong, and with it every copy on its side of a dispute. The
// dispute ends when one side is left. A member that was on none may be like the wrong one.
func (c *Cluster) Condemn(v VolumeID, why string) {
	wrong := c.SideOf(v)
	for i, m := range c.Members {
		if slices.Contains(wrong, m.Volume) {
			c.Members[i].Evict, c.Members[i].Side = &Eviction{Why: why, Unsound: true}, 0
		}
	}
	for i, r := range c.Retired {
		if slices.Contains(wrong, r.Volume) {
			c.Retired[i].Side = 0
		}
	}
	if c.Rulings++; len(c.Sides()) != 1 {
		return
	}
	for i, m := range c.Members {
		c.Members[i].Doubted = (m.Doubted || m.Side == 0) && !m.Fresh && !m.Unsound()
	}
	c.EndDispute()
}

// EndDispute lets the members that are neither unsound nor doubted answer again.
func (c *Cluster) EndDispute() {
	c.Dispute = ""
	c.Rulings++
	for i := range c.Members {
		c.Members[i].Side = 0
	}
	for i := range c.Retired {
		c.Retired[i].Side = 0
	}
}

// Stranded returns the members that were trusted over some wrong voters, if every one has since
// been given up. Until one returns, or a person calls them wrong too, there is nothing to copy.
func (c Cluster) Stranded() (lost []VolumeID) {
	if !slices.ContainsFunc(c.Members, func(m Member) bool { return m.Role == Voter && m.Unsound() }) {
		return nil
	}
	for _, m := range c.Members {
		if m.Role != Voter || m.Unsound() {
			continue
		} else if m.Evict == nil {
			return nil
		}
		lost = append(lost, m.Volume)
	}
	return lost
}

// AwaitsComparison reports whether some voter's keys have yet to be compared with the others'.
func (c Cluster) AwaitsComparison() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool {
		placed := c.Dispute != "" && m.Side != 0 && !m.Doubted
		return m.Role == Voter && !m.Unsound() && !placed && !slices.Contains(c.Verified, m.ID)
	})
}
