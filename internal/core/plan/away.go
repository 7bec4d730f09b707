package plan

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/cover"
	"requorum/internal/core/fleet"
)

// zoneGrace outlasts a reboot of a zone's switches or machines.
const zoneGrace = 30 * time.Second

// waitForZone leaves a voter whose whole zone is away where it is, for now. Anywhere else it would
// give one zone a majority, and take a full copy to bring back. All that it would add meanwhile is cover
// for the loss of one more machine or rack, so it waits while mirrors give that, for as long as the copy would take.
// It does not wait while the cluster's writes are held up by a slow machine for want of it.
func (p *planner) waitForZone(m fleet.Member, databaseBytes int64) (waiting bool) {
	s := p.Volumes[m.Volume]
	if m.Role != fleet.Voter || m.Evict != nil || s.Member != nil || s.Moving != nil || !p.silent(m.Volume) || p.gone(m.Volume) {
		return false
	}
	home := p.Machines[s.Where.Machine].Zone
	if z := p.zones()[home]; z == nil || z.live {
		return false
	}
	size, roomy := p.Cluster.Spec.Members, 0
	for _, z := range p.zones() {
		if z.room {
			roomy++
		}
	}
	if roomy*(fleet.Majority(size)-1) >= size {
		return false // the other zones can hold the cluster with no majority in any
	}
	grace := zoneGrace + timeFor(databaseBytes, copyBytesPerSecond)
	members := p.coverMembers(func(fleet.Member, fleet.Mirror) bool { return true })
	if slices.ContainsFunc(cover.Exposed(members, p.memberships()...), func(l cover.Loss) bool { return l.Scope == cover.Machine }) {
		grace = attachGrace
		if p.mirrorPolicy() == fleet.MirrorNone {
			return false
		}
	}
	over := p.wait(p.watchOf(silent, m.Volume, true, grace))
	if over || p.needsSlowVoter() {
		return false
	}
	p.heldBack = fmt.Sprintf("%s waits up to %s for zone %s to return, since it would give another zone a majority", m.Volume, grace, home)
	return true
}
