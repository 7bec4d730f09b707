package fleet

import "slices"

// Unsound reports whether the member's data is known to be wrong.
func (m Member) Unsound() bool { return m.Evict != nil && m.Evict.Unsound }

// Condemn marks a member's data as wrong, and with it every copy on its side of a dispute. The
// dispute ends when one side is left.
func (c *Cluster) Condemn(v VolumeID, why string) {
	side := c.Member(v).Side
	var left []int
	for i, m := range c.Members {
		if m.Volume == v || side != 0 && m.Side == side {
			c.Members[i].Evict = &Eviction{Why: why, Unsound: true}
		} else if m.Side != 0 && !m.Unsound() && !slices.Contains(left, m.Side) {
			left = append(left, m.Side)
		}
	}
	if len(left) == 1 {
		c.Dispute = ""
	}
}

// AwaitsComparison reports whether some voter's keys have yet to be compared with the others'.
func (c Cluster) AwaitsComparison() bool {
	return slices.ContainsFunc(c.Members, func(m Member) bool {
		placed := c.Dispute != "" && m.Side != 0
		return m.Role == Voter && !m.Unsound() && !placed && !slices.Contains(c.Verified, m.ID)
	})
}
