package plan

import (
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// committed is how far a copy in reach can take the archive of a cluster that is blocked or disputed.
func (p *planner) committed() fleet.Floor {
	known := evidence.Committed(p.evidence())
	var revisions []fleet.Revision
	for _, m := range p.Cluster.Members {
		if s := p.Volumes[m.Volume]; s.booted() && s.Member.Floor.Commit.Term.Generation() == p.Cluster.Opened {
			known, revisions = known.Merge(s.Member.Floor), append(revisions, s.Member.Floor.Revision)
		}
	}
	if p.Cluster.Dispute != "" { // the copies share their log, and any one may have a wrong revision
		known.Revision = 0
		if len(revisions) > 1 {
			known.Revision = slices.Min(revisions)
		}
	}
	return known
}
