package plan

import (
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/recovery"
)

// fence judges the closed generation by the seals that it has (rule 11). confirmed is a person's word
// that the other members are stopped.
func (p *planner) fence(confirmed bool) fence.Fence {
	c := p.evidence()
	return p.fenceOf(evidence.Judge(c), confirmed, false, func(t fleet.Testimony) bool { return t.SealedThrough >= c.Closing })
}

// foreseeFence is the fence that the generation would have if the volumes at hand were sealed.
func (p *planner) foreseeFence(confirmed bool) fence.Fence {
	return p.fenceOf(evidence.Foresee(p.evidence()), confirmed, true, func(t fleet.Testimony) bool {
		return t.SealedThrough >= p.Cluster.Generation || t.Fault == nil || t.Fault.Reason != fleet.Unchecked
	})
}

func (p *planner) fenceOf(v evidence.Verdict, confirmed, foreseen bool, sealed func(fleet.Testimony) bool) fence.Fence {
	c := fence.Case{Cluster: p.Cluster, Clocks: p.Policy.Clocks, Rebuilt: p.Cluster.MayLackDecisions(), Confirmed: confirmed, Wardens: p.wardensServe()}
	for _, m := range p.Cluster.Members {
		if t := p.Volumes[m.Volume].testimony(); t != nil && sealed(*t) && p.current(m, *t, v.Problems[m.Volume]) {
			c.Sealed = append(c.Sealed, m.Volume)
		}
	}
	for _, mirror := range p.Cluster.InForce(p.Cluster.Generation) {
		if t := p.mirrorTestimony(mirror); t != nil && t.Of == mirror.Of && (t.Sealed || foreseen && t.Fault == nil) {
			c.Mirrored = append(c.Mirrored, mirror.Of.Volume)
		}
	}
	return fence.Judge(c)
}

// current reports whether sealing the volume stopped its member, and not just some copy of it. Bad
// data doesn't matter on the member's own machine, or under the manifest of its last start. But where
// machines are VMs, one whose volume has gone back may itself be a restored copy.
func (p *planner) current(m fleet.Member, t fleet.Testimony, problem *fleet.Refusal) bool {
	if problem != nil && problem.Reason == fleet.RolledBack && p.Policy.Clocks == fleet.ClocksMayStop {
		return false
	}
	return problem == nil || t.Machine == m.Machine ||
		problem.Reason == fleet.Damaged && t.Identity == p.Cluster.Identity(m) && t.Starts >= recovery.FloorOf(&p.Cluster, p.Floors, m).Starts
}

// Wardens is what an operator knows of them, for one cluster.
type Wardens struct {
	// Hold is the generation through which they hold its fence.
	Hold fleet.Generation
	// InReach is set if enough could be handed one.
	InReach bool
}

func (p *planner) wardensHold() bool { return p.Wardens.Hold >= max(1, p.Cluster.Generation) }

func (p *planner) wardensServe() bool { return p.Wardens.InReach || p.wardensHold() }

// waitForFence reports whether the fence has taken hold. A wait for leases begins again after a pass that does not wait.
func (p *planner) waitForFence(f fence.Fence) (holds bool) {
	if f.Kind != fence.AfterLease {
		return f.Kind == fence.Holds
	}
	if f.Wardens && !p.wardensHold() {
		p.conclude("The cluster waits until enough agents know that the missing members must stop.")
		return false
	}
	waiting, wait := Condition{timer: fenced, Generation: p.Cluster.Generation}, withDrift(p.Policy.Lease)
	p.conclude("The cluster waits %s more for the missing members' permission to serve to run out.", p.left(waiting, wait))
	return p.wait(watch{waiting, yes, wait})
}

// left is how much of a wait remains, for people.
func (p *planner) left(c Condition, wait time.Duration) time.Duration {
	return (wait - p.age(c)).Round(time.Second)
}

// withDrift adds a tenth to a wait, for clocks that run at different rates.
func withDrift(d time.Duration) time.Duration { return d + d/10 }
