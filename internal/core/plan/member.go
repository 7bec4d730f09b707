package plan

import (
	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// advance takes a member one step toward running as its ID in this generation.
func (p *planner) advance(m fleet.Member, class admission.Class) {
	s := p.Volumes[m.Volume]
	leaving := p.depart(m, class)
	if leaving || s.Member != nil || p.donates(m) {
		return
	}
	if s.atHand() && s.Moving == nil && p.movedBesideAnother(m) {
		p.moveApart(m, class)
		return
	}
	p.bring(m, class)
	// Waiting for room can't help a volume that is tied to a full zone, or that a surplus voter keeps out.
	stuck := s.Where.Zone != "" || len(p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter })) > p.Cluster.Spec.Members
	to, chosen := p.bound[m.Volume]
	roomless := p.wait(p.watchOf(stranded, m.Volume, chosen && to == "" && stuck && s.Where.Version != 0, replaceGrace))
	if roomless {
		p.evict(m, unattachable)
	}
	if p.awaitsRestore(m) {
		return
	}
	if s.atHand() && p.holdsEarlier(m) {
		p.rewrite(m, class)
	}
	waiting := p.waitForHeadroom(m)
	if !waiting {
		p.run(m, class)
	}
}

// awaitsRestore reports whether a joiner is left blank until the backup has proved to be of use, so that
// its volume can be freed if not.
func (p *planner) awaitsRestore(m fleet.Member) bool {
	c := p.Cluster
	if c.Phase != fleet.Opening || c.Origin.Backup == nil || m.Volume == c.Origin.Source {
		return false
	}
	source := p.source()
	return source.Fresh && !p.holds(source)
}

// rewrite makes a volume that has not been in this generation's membership into its new member.
func (p *planner) rewrite(m fleet.Member, class admission.Class) {
	s, c := p.Volumes[m.Volume], p.Cluster
	r := message.RewriteRequest{Kind: fleet.AsWarm, From: s.Agent.Identity.Member, To: c.Identity(m), Origin: c.Origin, KeepFrom: p.keepsForArchive(p.machineOf(m))}
	switch {
	case p.unbornSource(m):
		if !s.placed() {
			return // its log must name its address
		}
		r.Kind, r.PeerURL, r.KeepFrom = fleet.AsSource, s.Agent.Address.PeerURL(), min(r.KeepFrom, p.keepFrom())
	case m.Role != fleet.Joining:
		return
	case s.RewriteFailed != nil && s.RewriteFailed.Reason == fleet.Diverged:
		return // asking again changes nothing, and it is replaced once its scheduler call has ended
	case r.From == 0:
		r.Kind = fleet.AsEmpty
	default:
		r.Shared = recovery.Shared(&p.Cluster, s.Agent.Identity, m.Former)
	}
	if r.From != 0 || m.Fresh {
		p.do(m.Volume, class, Step{Rewrite: &r})
	}
}

// holds reports whether a member's volume says that it is that member, in this generation.
func (p *planner) holds(m fleet.Member) bool {
	agent := p.Volumes[m.Volume].Agent
	return agent != nil && agent.Identity == p.Cluster.Identity(m)
}

// holdsEarlier reports whether a member's volume is still blank, or what it was before: a member of an earlier
// generation, or the one that it was until it went away.
func (p *planner) holdsEarlier(m fleet.Member) bool {
	held := p.Volumes[m.Volume].Agent.Identity
	return held.Generation() < p.Cluster.Generation || m.Role == fleet.Joining && held.Member == m.Former && held.Member < m.ID
}

// source is the member that the generation began from. It is the zero member once that has been replaced.
func (p *planner) source() fleet.Member {
	if m := p.Cluster.Member(p.Cluster.Origin.Source); m != nil {
		return *m
	}
	return fleet.Member{}
}

// unbornSource reports whether m is the source, and has not been seen to lead yet.
func (p *planner) unbornSource(m fleet.Member) bool {
	return p.Cluster.Phase == fleet.Opening && m.Volume == p.Cluster.Origin.Source && m.Starts == 0
}

// awaitsRewrite reports whether m is the source, and still holds its former member. The certificate
// has weighed that member's faults, which an override may accept, so only the rewrite can fail it.
func (p *planner) awaitsRewrite(m fleet.Member) bool {
	held := p.Volumes[m.Volume].Agent.Identity
	return p.unbornSource(m) && held.Volume == m.Volume && held.Member != m.ID
}

// keepFrom is the lowest commit among the volumes that may rejoin warm.
func (p *planner) keepFrom() fleet.Index {
	if p.Cluster.Dispute != "" {
		return 0 // none would take a snapshot, so one that has reported no floor needs the log too
	}
	lowest := p.Cluster.Origin.Log.Last.Index
	for _, m := range p.Cluster.Members {
		if floor := p.Floors[m.Former.FloorKey(p.Cluster.Opened)].Commit.Index; floor > 0 {
			lowest = min(lowest, floor)
		}
	}
	return lowest
}

// run gives a permit to a member that is ready for one.
func (p *planner) run(m fleet.Member, class admission.Class) {
	s, id := p.Volumes[m.Volume], p.Cluster.Identity(m)
	if s.placed() && !s.Agent.Running && s.Agent.Identity == id && s.Agent.Fault == nil && s.Agent.SealedThrough < id.Generation() {
		if p.unbornSource(m) {
			// It commits alone, so the ledger must know first. Wiped, it would be made again under this ID.
			p.next.Member(m.Volume).Fresh = false
		}
		p.do(m.Volume, class, Step{Run: &message.Permit{
			Identity: id, Starts: s.Agent.Starts, Floor: recovery.FloorOf(&p.Cluster, p.Floors, m), Tuning: p.Cluster.Spec.Tuning, Unopened: p.Cluster.Phase != fleet.Open,
			Limits: p.Cluster.Spec.Limits, ClientCA: p.Cluster.Spec.ClientCA, Standby: p.Cluster.StandbyCluster.Fate, Mirrors: p.mirrorNotes(m),
		}})
	}
}
