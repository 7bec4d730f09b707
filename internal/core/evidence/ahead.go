package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// unbacked returns the copies whose database claims an entry that no log ever had. A database can be ahead of
// its own log after a crash, but it applies only what a majority has synced. So this is asked only once a majority has testified.
func unbacked(c fleet.Case, copies []Copy) []Copy {
	var reached fleet.Index
	for _, floor := range c.Floors {
		reached = max(reached, floor.Commit.Index)
	}
	for _, w := range c.Witnesses {
		if genuine(c, w) {
			reached = max(reached, w.Testimony.Disk.Written.Index)
		}
	}
	for _, mirror := range genuineMirrors(c) {
		reached = max(reached, mirror.Disk.Written.Index)
	}
	return slices.DeleteFunc(slices.Clone(copies), func(other Copy) bool { return other.Mirror != "" || other.Disk.Applied.Index <= reached })
}

// condemn returns the case with those copies' testimony as if their agents had found the damage.
func condemn(c fleet.Case, copies []Copy) fleet.Case {
	c.Witnesses = slices.Clone(c.Witnesses)
	for i, w := range c.Witnesses {
		if slices.ContainsFunc(copies, func(other Copy) bool { return other.Volume == w.Volume }) {
			t := *w.Testimony
			t.Disk, t.Fault = nil, fleet.Refuse(fleet.Damaged, "its database says that it applied entry %v, which no log of a majority reaches", t.Disk.Applied)
			c.Witnesses[i].Testimony = &t
		}
	}
	return c
}
