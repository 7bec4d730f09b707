package plan

import (
	"requorum/internal/core/admission"
	"requorum/internal/core/message"
)

// tellWhomToAdmit gives the spec's limits and clientCA to each member that runs with others. That takes no restart, so it waits
// for no turn and for no repair. A step that comes late is undone by the next, since members report what they obey.
func (p *planner) tellWhomToAdmit(class admission.Class) {
	spec := p.Cluster.Spec
	for _, m := range p.next.Members {
		if s := p.Volumes[m.Volume]; s.booted() && (s.Member.Limits != spec.Limits || s.Member.ClientCA != spec.ClientCA) {
			p.do(m.Volume, class, Step{Admit: &message.AdmitRequest{Identity: p.Cluster.Identity(m), Limits: spec.Limits, ClientCA: spec.ClientCA}})
		}
	}
}
