package fleet

import "slices"

// Retire takes a member off the record, and lists its volume as retired. keep is as in Retired.
func (c *Cluster) Retire(m Member, why string, keep bool) {
	c.Members = slices.DeleteFunc(c.Members, func(other Member) bool { return other.Volume == m.Volume })
	c.Verified = nil // its volume is deleted only after a comparison from now on
	c.Retired = append(c.Retired, Retired{
		Volume: m.Volume, Member: m.ID, Why: why, Keep: keep, Fresh: m.Fresh, Unwell: m.Evict != nil && m.Evict.Unwell,
		Unjoined: m.Role != Voter && m.Former == 0, Unsound: m.Unsound(), Unwanted: m.Unwanted, Failed: m.Failed,
	})
}

// Renumber gives a member the next ID, and makes it a joiner of the generation on record.
func (c *Cluster) Renumber(m *Member) {
	c.Serial++
	m.ID, m.Role, m.Starts = NewMemberID(c.Generation, c.Serial), Joining, 0
}
