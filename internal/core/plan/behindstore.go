package plan

import (
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// LastStoredGeneration is the highest that the backup store is believed to have. No fleet comes so far, and
// an override that leapt past a higher one would give out revisions that JSON readers round.
const LastStoredGeneration fleet.Generation = 1 << 53 / evidence.RevisionLeap

// belowStore reports whether the next generation's number may be one that another copy of the cluster has used.
func (p *planner) belowStore() bool {
	return p.Cluster.BehindStore() && p.Cluster.NextGeneration() <= p.Cluster.Hold.Reach.Term.Generation()
}

// leapPastStore moves the counters as a rebuild does. It waits for a person's choice, so that a stray object leaves no trace.
func (p *planner) leapPastStore() {
	c := &p.next
	c.Serial = max(c.Serial, uint32(c.Hold.Reach.Term.Generation())) + fleet.RebuildLeap
	c.SkipTo = fleet.Generation(c.Serial)
	c.LeapPast = max(c.History, c.LeapPast) + fleet.Revision(c.SkipTo-c.Opened)*evidence.RevisionLeap
	p.conclude("The next generation is %d, which is past any in the backup store.", c.SkipTo)
}
