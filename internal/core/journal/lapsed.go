package journal

import (
	"slices"

	"requorum/internal/core/fleet"
)

// The store is told of an override before it opens, and it may then lapse (rule 10). Nothing is removed for that, since
// a late upload could bring it back. Any record that shows the lapse makes the announcement void.

// voids reports whether a record shows that the generation which another calls open has lapsed.
func voids(later, announced fleet.RecordCopy) bool {
	c, g := later.Record, announced.Record.Opened
	return slices.ContainsFunc(c.Lapsed, func(gap fleet.Gap) bool { return gap.Has(g) && g > gap.Doubted }) &&
		c.Opened != g && !fleet.Gaps(c.Skipped).Has(g) // a lost ledger may have opened one that was skipped
}

// withoutLapsed leaves out the records that another of them voids.
func withoutLapsed(all []fleet.RecordCopy) []fleet.RecordCopy {
	return slices.DeleteFunc(slices.Clone(all), func(announced fleet.RecordCopy) bool {
		return slices.ContainsFunc(all, func(later fleet.RecordCopy) bool { return voids(later, announced) })
	})
}
