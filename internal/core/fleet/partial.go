package fleet

import "slices"

// A person may have a blocked cluster deleted although some of its copies can't be read. Such a copy may be ahead of
// the backup store, so the order does not cover it: it stays as it is, whenever it returns (rule 18).

// PartialDeletion limits a deletion to some of a cluster's copies.
type PartialDeletion struct {
	// Covers are the volumes and mirrors that may be destroyed. A copy that is put on record later is not among them.
	Covers []Copy `json:"covers"`
}

// Sparing returns the limits of a deletion that covers every copy on record, apart from some that could not be read.
func (c Cluster) Sparing(unread []Copy) *PartialDeletion {
	return &PartialDeletion{Covers: slices.DeleteFunc(c.Copies(), func(listed Copy) bool { return slices.ContainsFunc(unread, listed.is) })}
}

// Leaves reports whether the deletion must leave a copy as it is. A deletion with no limits leaves none.
func (d *PartialDeletion) Leaves(c Copy) bool {
	return d != nil && !slices.ContainsFunc(d.Covers, c.is)
}

// is ignores where a copy lies and what it is used for, since both can change.
func (c Copy) is(other Copy) bool { return c.Volume == other.Volume && c.Mirror == other.Mirror }
