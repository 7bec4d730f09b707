package plan

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// noteLeaseBound makes the record's bound cover the leases that no member asked about: those of an import, of an earlier
// release, or of a ledger that was lost (rule 10). It is known once every member has spoken, and one of them is up to date.
func (p *planner) noteLeaseBound(quorum *message.MemberState) {
	var longest time.Duration
	// An override's source can't speak for the members that it gives up, and until it opens another override may take its place.
	overriding := p.Cluster.Phase != fleet.Open && p.Cluster.Opened != 0 && p.Cluster.Origin.Kind() == fleet.NewHistory
	allHeard := quorum != nil && !overriding
	for _, m := range p.Cluster.Members {
		switch s := p.Volumes[m.Volume]; {
		case !s.booted():
			allHeard = allHeard && m.Role == fleet.Joining
		case s.Member.LeaseBound == 0: // it names no bound, so it may grant any lease
			p.next.LeaseBound.Known = false
			return
		default:
			longest = max(longest, s.Member.LeaseBound)
		}
	}
	if allHeard || p.next.LeaseBound.Known {
		p.next.LeaseBound = p.next.LeaseBound.Covering(longest)
		p.next.LeaseBound.Known = true
	}
}
