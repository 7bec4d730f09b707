package plan

import (
	"fmt"
	"maps"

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

// withMaintained offers the machines in maintenance to a cluster that is down, and has too few others to open on.
// If one is then turned off, the cluster is no worse off than it was.
func (o Observation) withMaintained() Observation {
	p := planner{Observation: o, next: o.Cluster}
	if o.Cluster.Opened == 0 || o.Cluster.Deleting || o.Cluster.Phase == fleet.Open && p.quorum() != nil || !p.lacksMachines("") {
		return o
	}
	o.Machines = maps.Clone(o.Machines)
	for id, m := range o.Machines {
		m.Leaving = m.Leaving && m.Health != detect.Maintained
		o.Machines[id] = m
	}
	o.Zones, o.Remainder = zonesOf(o.Machines), RemainderOf(o.Machines)
	return o
}
