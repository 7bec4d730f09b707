package plan

import (
	"slices"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// An operator that is cut off or short of CPU can miss a member that is well, so it closes a generation at once only on
// another's word. That is a surviving voter's alarm as a rule. This file has what stands for it when no voter is to spare.

// stopped reports whether a member's process exists, and is not at work, and neither its agent nor this operator hears from it.
// Its agent's figure begins a beat after the last word.
func (p *planner) stopped(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return p.holds(m) && s.Agent.Running && s.word() == nil && !s.BadCertificate && !s.Busy && s.Latency >= message.AlarmAfter/2
}

// loneVoterMissing reports whether the cluster has one voter, and nothing is heard of its process.
func (p *planner) loneVoterMissing() bool {
	voters := p.voters()
	if len(voters) != 1 {
		return false
	}
	s, machine := p.Volumes[voters[0].Volume], p.Machines[voters[0].Machine]
	return p.stopped(voters[0]) || s.Agent == nil && s.Member == nil && !s.BadCertificate && (machine.Silent || machine.Suspect)
}

// missedByKeepers holds if its keepers have had no save from it either, so that it has acknowledged nothing. A recovery
// from that is cold, so the voter has a moment longer to come back if its database is large.
func (p *planner) missedByKeepers() watch {
	if !p.loneVoterMissing() {
		return watch{}
	}
	missed := slices.ContainsFunc(p.Cluster.InForce(p.Cluster.Generation), p.quiet)
	bytes, _ := p.bootBytes()
	return p.watchOf(silent, "", missed, min(timeFor(bytes, copyBytesPerSecond), proofGrace))
}

func (p *planner) quiet(mirror fleet.Mirror) bool {
	t := p.mirrorTestimony(mirror)
	return t != nil && t.Quiet >= message.AlarmAfter
}

// askKeepers finds out when a lone voter that is missing was last heard by its keepers.
func (p *planner) askKeepers() {
	if !p.loneVoterMissing() {
		return
	}
	p.observe(p.missedByKeepers())
	for _, mirror := range p.Cluster.InForce(p.Cluster.Generation) {
		if p.heard(mirror) && !p.quiet(mirror) {
			p.do("", admission.Down, Step{Machine: mirror.Keeper, TestifyMirror: &message.TestifyMirrorRequest{ID: mirror.ID}})
		}
	}
}

// lastVoters returns the voters that have a process, if the cluster can spare none of them.
func (p *planner) lastVoters() []fleet.Member {
	running := p.members(func(m fleet.Member) bool {
		return m.Role == fleet.Voter && p.holds(m) && p.Volumes[m.Volume].Agent.Running
	})
	if len(running) != fleet.Majority(len(p.voters())) {
		return nil
	}
	return running
}

// givenUp reports whether one of the last voters has stopped, and another party misses it too.
func (p *planner) givenUp(m fleet.Member) bool {
	return p.Cluster.Phase == fleet.Open && p.stopped(m) && p.lastVoters() != nil && p.alarmed() && !p.stalling(m)
}

// cutApart reports whether each of the last voters says that it has just lost the others, so that no election is worth
// waiting for. An older alarm may be of a break in the whole network that has ended, and those get their time for one.
func (p *planner) cutApart() bool {
	last := p.lastVoters()
	return last != nil && !slices.ContainsFunc(last, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume].Member
		return s == nil || !s.Alarm || s.Quiet > proofGrace || p.busy(m) || p.stalling(m)
	})
}
