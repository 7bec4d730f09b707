package plan

import (
	"maps"
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// A cluster leaves a sick place as it would a dead one: the planner is shown the machines there as silent, and nothing
// that they said. That is what an operator sees in a partition, so no rule changes. A cluster that can't do without
// the place is planned with all that is known.

// Remainder is the fleet with its sick machines taken for dead. It is shared, and never changed.
type Remainder struct {
	machines map[fleet.MachineID]Machine
	zones    Zones
}

// RemainderOf returns nil if no machine is sick.
func RemainderOf(machines map[fleet.MachineID]Machine) *Remainder {
	var left map[fleet.MachineID]Machine
	for id, m := range machines {
		if m.Health != detect.Sick {
			continue
		}
		if left == nil {
			left = maps.Clone(machines)
		}
		m.Silent, m.Suspect = true, true
		left[id] = m
	}
	if left == nil {
		return nil
	}
	return &Remainder{left, zonesOf(left)}
}

func (o Observation) sick(id fleet.MachineID) bool { return o.Machines[id].Health == detect.Sick }

// withoutSick is the observation as it would be if the sick machines were dead.
func (o Observation) withoutSick() Observation {
	o.Machines, o.Zones, o.Volumes = o.Remainder.machines, o.Remainder.zones, maps.Clone(o.Volumes)
	for v, s := range o.Volumes {
		if o.sick(s.Where.Machine) {
			s.Agent, s.Member, s.Relayed, s.Vouched, s.Alarm, s.BadCertificate = nil, nil, nil, false, false, false
			s.MayStall = false
			if s.Where.Status == scheduling.Available {
				s.Where.Status = scheduling.Unreachable // no volume is taken from a machine that answers
			}
			o.Volumes[v] = s
		}
	}
	return o
}

// nextWithoutSick plans as if the sick machines were dead, and reports whether the cluster can do without them.
func nextWithoutSick(o Observation, memory Memory) (_ Decision, can bool) {
	c := o.Cluster
	ordinary := c.Opened == c.Generation && c.Blocked == nil && c.Override == nil && c.Provisional == nil && c.Hold == nil && c.Dispute == ""
	if o.Remainder == nil || !ordinary || c.Deleting || c.Inherited || c.Phase == fleet.Opening || c.Will.Unsettled() {
		return Decision{}, false
	}
	all, p := &planner{Observation: o, next: c}, &planner{Observation: o.withoutSick(), before: memory, next: c}
	if all.contradiction(o.Volumes) != "" {
		return Decision{}, false
	}
	if c.Phase == fleet.Open {
		if !p.runsWithoutSick() && !p.mayLeaveHot() {
			return Decision{}, false
		}
		// Voters outside may only have seemed to run, and a hint must take no quorum away.
		d := next(p.Observation, memory)
		return d, d.Verdict == None || d.Verdict == Repair || p.mayLeaveHot()
	}
	// The cluster is down, so a slow witness is better than any wait for a dead one. And a lone voter's mirror is its only other.
	if p.age(Condition{timer: down}) >= detect.Grace || len(p.voters()) == 1 {
		return Decision{}, false
	}
	d := next(p.Observation, memory)
	if d.Certificate != nil {
		return d, d.Certificate.Origin.Hot
	}
	return d, d.Verdict != Blocked && !d.WantsArchive && !slices.ContainsFunc(d.Steps, func(s Step) bool { return s.Schedule != "" && c.Member(s.Volume) != nil })
}

// runningOutside are the voters that run in places that are not sick.
func (p *planner) runningOutside() []fleet.Member {
	return p.members(func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return m.Role == fleet.Voter && !p.sick(p.machineOf(m)) && (s.booted() || s.Vouched)
	})
}

func (p *planner) runsWithoutSick() bool {
	return len(p.runningOutside()) >= fleet.Majority(len(p.voters()))
}

// mayLeaveHot reports whether the quorum needs a sick place, and a voter that runs elsewhere could go on without it.
// The evidence may have to come from that place. If it dies first, the cluster is no worse off for having closed.
func (p *planner) mayLeaveHot() bool {
	voters := p.voters()
	inside := slices.DeleteFunc(p.voters(), func(m fleet.Member) bool { return !p.sick(p.machineOf(m)) })
	outside := slices.DeleteFunc(p.voters(), func(m fleet.Member) bool { return p.silent(m.Volume) || p.sick(p.machineOf(m)) })
	if len(inside) == 0 || len(outside) >= fleet.Majority(len(voters)) {
		return false
	}
	return slices.ContainsFunc(p.runningOutside(), func(source fleet.Member) bool {
		s := p.Volumes[source.Volume]
		if !s.booted() || !p.testifies(source) || p.short(source) || s.Member.Commit+reachBack < p.highestCommit() {
			return false
		}
		// A mirror that begins beyond its log would leave a gap.
		witnesses := slices.DeleteFunc(p.promising(), func(m fleet.Member) bool {
			return !p.testifies(m) && !slices.ContainsFunc(p.mirrorsOf(m, fleet.InForce), func(mirror fleet.Mirror) bool { return mirror.From <= s.Member.Commit })
		})
		return len(witnesses) >= fleet.Majority(len(voters)) && p.keeperAtHand(source)
	})
}

// keeperAtHand reports whether a machine that has not just failed could keep a source's mirror. Without one, the next generation
// could open only on a second voter in the sick place, and would be closed for it in turn.
func (p *planner) keeperAtHand(source fleet.Member) bool {
	return p.anyMachineBesides(source, func(m Machine) bool { return m.mayKeep() && p.setbacksAt(m.Site(), true) == 0 })
}

// leftInSickPlace reports whether a volume's member is not to be carried on, since one in a better place can be.
func (p *planner) leftInSickPlace(v fleet.VolumeID) bool {
	return p.sick(p.Volumes[v].Where.Machine) && slices.ContainsFunc(p.voters(), func(m fleet.Member) bool {
		return !p.sick(p.machineOf(m)) && p.testifies(m) && p.Volumes[m.Volume].Agent.Running && p.mayFreeze(m.Volume)
	})
}

// leadFromWellPlace moves the lead out of a place that is not well, and reports whether it is there.
func (p *planner) leadFromWellPlace(leader, heir fleet.Member) (moving bool) {
	switch at := p.Machines[p.machineOf(leader)]; {
	case at.Health == detect.Well || p.Machines[p.machineOf(heir)].Health != detect.Well:
		return false
	case at.Health == detect.Sick && p.runsWithoutSick():
		for _, m := range p.runningOutside() {
			p.do(m.Volume, admission.Down, Step{HandOver: &message.HandOverRequest{Identity: p.Cluster.Identity(m), Ignore: leader.ID}})
		}
	case p.Volumes[leader.Volume].booted():
		p.handOver(leader, heir, admission.NoSpare)
	}
	return true
}

// doomed reports whether a member is on its way to a new machine, which can only be in a place that is not well, while a successor
// could go elsewhere. A voter in a silent zone has a wait of its own.
func (p *planner) doomed(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	if s.Member != nil || s.atHand() && (s.Agent.Running || m.Machine == s.Where.Machine && !m.Fresh) {
		return false
	}
	home, joinsThere := p.zones()[s.Where.Zone], m.Role == fleet.Joining && p.Machines[s.Where.Machine].Health != detect.Well
	tied := s.Where.Zone != "" && home != nil && !home.well && (home.room || joinsThere)
	if !tied && (!m.Fresh || !joinsThere) {
		return false
	}
	taken := p.neighbours(m)
	for _, z := range p.zones() {
		if z.well && slices.ContainsFunc(z.machines, func(id fleet.MachineID) bool { return p.Machines[id].wellWithRoom() && taken.in(id.Place()) == 0 }) {
			return s.Where.Machine == "" || s.atHand() || p.silent(m.Volume)
		}
	}
	return false
}

// abandonDoomed first gives a verdict that rests on a suspicion the time to be taken back.
func (p *planner) abandonDoomed(m fleet.Member) {
	over := p.wait(p.watchOf(stranded, m.Volume, true, detect.Timeout))
	if over {
		p.evictDefective(m, fleet.Refuse(fleet.OutOfReach, "it could run only in a place that is not well"))
	}
}

// wellWithRoom reports whether a volume may go to the machine by choice.
func (m Machine) wellWithRoom() bool { return m.hasRoom() && m.Health == detect.Well }
