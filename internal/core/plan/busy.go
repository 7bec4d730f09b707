package plan

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// A restart or a recovery sends a member's clients away, and they all come back at once. If load was why the member fell
// silent, that cure brings the next outage. This file has what holds the planner back from it. None of it delays the
// recovery of a cluster whose voters are dead or out of reach.

const (
	// A cluster's first freeRecoveries within repeatWindow wait for nothing.
	freeRecoveries, repeatWindow = 2, 5 * time.Minute
	firstBackOff                 = 2 * detect.Timeout
)

// busy reports whether a member's agent finds it silent, or just heard again, and at work. That ends by itself after detect.BusyLimit.
func (p *planner) busy(m fleet.Member) bool { return p.Volumes[m.Volume].Busy }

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
