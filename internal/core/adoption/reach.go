package adoption

import "requorum/internal/core/fleet"

// Reach is how far the old cluster's history had come, in that cluster or in its copy.
type Reach struct {
	Index    fleet.Index
	Revision fleet.Revision
}

// LeadsTo reports whether one history can go from here to there. An entry adds one revision at most.
// A cluster that is restored from a snapshot keeps its ID and its revision, but its log begins again.
func (r Reach) LeadsTo(later Reach) bool {
	return later.Index >= r.Index && later.Revision >= r.Revision && uint64(later.Revision-r.Revision) <= uint64(later.Index-r.Index)
}

// Covers reports whether a copy has come as far as the old cluster had. One that has refused a write has only the index.
func (r Reach) Covers(goal Reach) bool { return r.Index >= goal.Index && r.Revision >= goal.Revision }
