package plan

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// A restart or a recovery sends a member's clients away, and they all come back at once. If load was why the member fell
// silent, that cure brings the next outage. This file has what holds the planner back from it. None of it delays the
// recovery of a cluster that has lost its majority to one fault.

const (
	// A cluster's first freeRecoveries within repeatWindow wait for nothing.
	freeRecoveries, repeatWindow = 2, 5 * time.Minute
	firstBackOff                 = 2 * detect.Timeout
)

// busy reports whether a member's agent finds it silent, or just heard again, and at work. That ends by itself after detect.BusyLimit.
func (p *planner) busy(m fleet.Member) bool { return p.Volumes[m.Volume].Busy }

// stalling reports whether a voter's machine may only be starved. Its agent is starved with it, and can't say so. A cluster
// that can spare no voter raises its alarm for that, but would be back sooner than a recovery could make it whole. Machines
// that fall silent together, or one after another in a zone, are a sign of a real failure, and are not waited for.
// Another zone's death is no such sign, since the work that it brings makes machines stall.
func (p *planner) stalling(m fleet.Member) bool {
	s, zone := p.Volumes[m.Volume], p.Machines[m.Machine].Zone
	if !s.MayStall || s.Where.Machine != m.Machine || s.Moving != nil && s.Moving.Verb == scheduling.Detach || p.zones()[zone].dying() {
		return false
	}
	return !slices.ContainsFunc(p.voters(), func(other fleet.Member) bool {
		at := p.Machines[other.Machine]
		return other.Machine != m.Machine && at.overdue() && (at.Zone == zone || p.Volumes[other.Volume].MayStall && !p.zones()[at.Zone].dying())
	})
}

// unlessBusy lengthens the wait for some members to commit, while one of them is busy.
func (p *planner) unlessBusy(members []fleet.Member, grace time.Duration) time.Duration {
	if slices.ContainsFunc(members, p.busy) {
		return max(grace, detect.BusyLimit)
	}
	return grace
}

// backOff is how long a cluster that keeps being recovered waits for voters that still run. It doubles with each recovery.
func (p *planner) backOff() time.Duration {
	recent := 0
	for _, opened := range p.Cluster.Openings {
		if opened.Generation > 1 && p.Now.Sub(opened.At).Abs() < repeatWindow {
			recent++
		}
	}
	if recent < freeRecoveries {
		return 0
	}
	return min(firstBackOff<<(recent-freeRecoveries), detect.BusyLimit)
}

// waitForRunningVoters holds back the close of a generation for that long, if a majority of its voters run where they are.
func (p *planner) waitForRunningVoters() (waits bool) {
	running := p.members(func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return m.Role == fleet.Voter && p.testifies(m) && s.Agent.Running && s.Agent.Address == m.Address && !p.short(m)
	})
	wait := p.backOff()
	if wait == 0 || len(running) < fleet.Majority(len(p.voters())) {
		return false
	}
	over := p.wait(watch{Condition{timer: down, Generation: p.Cluster.Generation}, yes, wait})
	if !over {
		p.conclude("The cluster has been recovered several times lately, so its voters that still run get %s to commit again.", wait)
	}
	return !over
}
