package plan

import (
	"requorum/internal/core/admission"
	"requorum/internal/core/message"
)

// tellLimits gives the spec's limits to each member that runs with others. That takes no restart, so it waits for no turn
// and for no repair. A step that comes late is undone by the next, since members report the limits that they obey.
func (p *planner) tellLimits(class admission.Class) {
	for _, m := range p.next.Members {
		if s := p.Volumes[m.Volume]; s.booted() && s.Member.Limits != p.Cluster.Spec.Limits {
			p.do(m.Volume, class, Step{Limit: &message.LimitRequest{Identity: p.Cluster.Identity(m), Limits: p.Cluster.Spec.Limits}})
		}
	}
}
