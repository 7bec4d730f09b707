package plan

import (
	"fmt"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// waitForMaintenance leaves a voter where it is while its machine is off on purpose. It is asked only with a quorum, so no recovery waits.
func (p *planner) waitForMaintenance(m fleet.Member) (waiting bool) {
	s := p.Volumes[m.Volume]
	off := s.Member == nil && (s.Agent == nil || !s.Agent.Mounted) && !p.gone(m.Volume)
	if !off || m.Role != fleet.Voter || m.Evict != nil || p.Machines[s.Where.Machine].Health != detect.Maintained {
		return false
	}
	p.heldBack = fmt.Sprintf("%s waits for the maintenance of %s to end", m.Volume, s.Where.Machine)
	return true
}
