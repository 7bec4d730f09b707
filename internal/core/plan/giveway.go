package plan

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/recovery"
)

// No client gains anything by an override until it opens, so until then it gives way (rule 10). Each pass judges the
// closed generation again, as if the override were still pending. The lapse and the opening are each one write of
// the same record, so only one of them happens.

// unlessItLapses takes a recovery a step further, unless it is an override's, and the generation that it gave up can go on after all.
func (p *planner) unlessItLapses(goOn func()) {
	if o := p.Cluster.Override; p.Cluster.Provisional == nil || o != nil && !o.GivesWay() {
		goOn()
		return
	}
	var why string
	if p.Cluster.Provisional.Before.Hold != nil {
		why = p.readMissing()
	} else {
		why = p.judgeAgain()
	}
	if why != "" {
		p.lapse(why)
		return
	}
	asked := p.out.Steps
	p.out.Steps = nil
	goOn()
	for _, step := range asked {
		if !slices.ContainsFunc(p.out.Steps, func(s Step) bool { return s.Volume == step.Volume && s.Mirror() == step.Mirror() }) {
			p.out.Steps = append(p.out.Steps, step)
		}
	}
}

// judgeAgain hears the closed generation, and returns why the override lapses, or "".
func (p *planner) judgeAgain() (why string) {
	closed := p.beforeOverride()
	before := closed.Cluster
	away := slices.DeleteFunc(slices.Concat(before.Members, closed.olderVolumes()), func(m fleet.Member) bool {
		return m.Fresh || p.Cluster.Member(m.Volume) != nil || p.Volumes[m.Volume].Agent != nil && p.Volumes[m.Volume].Agent.Identity.Generation() > before.Generation
	})
	rereading := p.dropFailedReads(away, true)
	heard := p.hear(away, before.Generation)
	found, verdict, _ := closed.judgeClosed(heard)
	p.out.WantsArchive = closed.out.WantsArchive
	switch {
	case verdict.Origin != nil && heard: // a log that is yet to be read may show that this is no majority
		return "the cluster can be recovered without loss"
	case !before.Unopened() && evidence.Overtaken(found, before.Override.Block): // or else its majority was sealed long ago
		return fmt.Sprintf("the cluster has committed more since plan %s was accepted", before.Override.Plan)
	}
	coming := slices.DeleteFunc(away, func(m fleet.Member) bool { return !p.mayCome(m.Volume) })
	p.returning = !heard || rereading || p.out.WantsArchive && !p.ArchiveListed
	p.awaitComing(coming, len(coming) >= verdict.Need)
	return ""
}

// mayCome is movable, or that the volume's agent is back. The scheduler may still call it unreachable while it is being detached.
func (p *planner) mayCome(v fleet.VolumeID) bool {
	return p.movable(v) || p.Volumes[v].backWhileLeaving
}

// awaitComing brings volumes that an override gives up to where they can be read, if they are enough to matter. Its opening waits for them.
func (p *planner) awaitComing(coming []fleet.Member, enough bool) {
	if enough {
		for _, m := range coming {
			p.bring(m, admission.Down)
		}
	}
	// The wait does not run while only the operator's own detach keeps a volume that is back from testifying.
	ownDelay := slices.ContainsFunc(coming, func(m fleet.Member) bool { return p.Volumes[m.Volume].backWhileLeaving })
	overdue := p.wait(p.watchOf(awaited, p.Cluster.Provisional.Before.Override.Block.Source, enough && !ownDelay, blockGrace))
	p.returning = p.returning || enough && !overdue
}

// readMissing is judgeAgain for a record that a rebuild left unproved. No majority proves that, so the override lapses
// if any volume that the rebuild missed has data, as it does before its decision. The ledger then reads them all again.
func (p *planner) readMissing() (why string) {
	c := p.Cluster
	var missing []fleet.Member
	for _, v := range c.Provisional.Before.Hold.Missing {
		if c.Member(v) == nil {
			missing = append(missing, fleet.Member{Volume: v})
		}
	}
	p.returning = p.putBack() // the source of an earlier override, which may be among them
	if p.returning {
		return ""
	}
	rereading := p.dropFailedReads(missing, false)
	heard := p.hear(missing, 0)
	// One on a silent machine has not returned. One that is on its way to a live machine has.
	coming := slices.DeleteFunc(slices.Clone(missing), func(m fleet.Member) bool { return !p.mayCome(m.Volume) || p.silent(m.Volume) })
	p.returning = !heard || rereading
	p.awaitComing(coming, len(coming) > 0)
	if i := slices.IndexFunc(missing, func(m fleet.Member) bool { return p.showsData(m.Volume) }); i >= 0 {
		return fmt.Sprintf("%s has returned, which plan %s could not read", missing[i].Volume, c.Provisional.Before.Override.Plan)
	}
	return ""
}

// showsData reports whether a volume has testified with data of the cluster's, in a generation that is not void.
func (p *planner) showsData(v fleet.VolumeID) bool {
	c, t := p.Cluster, p.Volumes[v].testimony()
	return t != nil && t.Disk != nil && t.Identity.UID == c.UID && t.Identity.Volume == v && !c.Lapsed.Has(t.Identity.Generation())
}

// putBack has the source of a lapsed override put back while the record is unproved, and reports whether any is yet to be.
func (p *planner) putBack() (pending bool) {
	for _, m := range slices.Concat(p.Cluster.Members, p.olderVolumes(), p.keptVolumes()) {
		s := p.Volumes[m.Volume]
		switch t := s.testimony(); {
		case p.toPutBack(m.Volume) != 0:
			p.testify(m.Volume, s.Agent.Identity.Generation(), admission.Down)
		case t != nil && t.Identity != s.Agent.Identity && p.Cluster.Lapsed.Has(t.Identity.Generation()):
			p.testify(m.Volume, t.Identity.Generation(), admission.Down) // its rewrite was cut short, and a seal finishes that
		default:
			continue
		}
		overdue := p.wait(p.watchOf(untestified, m.Volume, true, replaceGrace))
		pending = pending || !overdue
	}
	return pending
}

// failedReadLasts is how long a failure to read a copy that was given up stands, so that the opening rests on no old one.
const failedReadLasts = time.Second

// mayPass reports whether a read failed in a way that the next may not. A copy that seems empty may lack its mount.
func mayPass(fault *fleet.Refusal) bool {
	return fault != nil && (!definite(fault.Reason) || fault.Reason == fleet.Empty)
}

// dropFailedReads has them all, of volumes and of mirrors, made again once any is old. Two that took turns would never be recent together.
// It reports whether the opening must wait for that. The wait for their seals may have ended long ago.
func (p *planner) dropFailedReads(volumes []fleet.Member, seal bool) (rereading bool) {
	unread := slices.DeleteFunc(slices.Clone(volumes), func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		t := s.Testimony
		return !s.atHand() || t == nil || !mayPass(t.Fault)
	})
	mirrors := slices.DeleteFunc(recovery.Donors(&p.Cluster), func(mirror fleet.Mirror) bool {
		t := p.mirrorTestimony(mirror)
		return t == nil || !mayPass(t.Fault)
	})
	if !slices.ContainsFunc(unread, func(m fleet.Member) bool { return p.Now.Sub(p.Volumes[m.Volume].TestifiedAt) > failedReadLasts }) &&
		!slices.ContainsFunc(mirrors, func(m fleet.Mirror) bool { return p.Now.Sub(p.MirrorsAt[m.ID]) > failedReadLasts }) {
		return false
	}
	for _, mirror := range mirrors {
		p.testifyMirror(mirror, seal)
	}
	for _, m := range unread {
		s := p.Volumes[m.Volume]
		s.Testimony = nil
		p.Volumes[m.Volume] = s
	}
	overdue := p.wait(p.watchOf(unreread, "", true, replaceGrace))
	return !overdue
}

// WithoutWaitsForCopies begins anew each wait for a volume or a mirror to come, or to be read.
func (m Memory) WithoutWaitsForCopies() Memory {
	m = maps.Clone(m)
	maps.DeleteFunc(m, func(c Condition, _ time.Time) bool {
		return c.timer == untestified || c.timer == unreread || c.timer == awaited
	})
	return m
}

// beforeOverride returns a planner for the record that the override found, and the volumes as they would be if it lapsed.
// Nothing that it decides is used.
func (p *planner) beforeOverride() *planner {
	o, kept := p.Observation, p.Cluster.Provisional
	o.Cluster.State, o.Volumes = kept.Before, maps.Clone(o.Volumes)
	for _, t := range kept.Sources {
		if s := o.Volumes[t.Volume]; s.atHand() && (s.Agent.Identity == t.Identity || s.Agent.Aside == t.Identity) {
			t.Machine, s.Testimony = s.Where.Machine, &t
			o.Volumes[t.Volume] = s
		}
	}
	for v, s := range o.Volumes {
		if s.Testimony != nil && s.Testimony.Identity.Generation() > kept.Before.Generation {
			s.Testimony = nil
			o.Volumes[v] = s
		}
	}
	return &planner{Observation: o, next: o.Cluster.Clone(), out: Decision{Memory: Memory{}}}
}

// lapse makes the override's generations void. The closed one is then recovered, or blocked, like any other.
func (p *planner) lapse(why string) {
	for _, m := range p.Cluster.Members {
		p.next.Retire(m, "the override that it was made for has lapsed", false)
	}
	p.next.Lapse()
	p.out.Steps = nil
	p.conclude("The override has lapsed before it opened: %s.", why)
}

// stillServing returns a member that an override gives up, and that has itself said that it serves, or "". A person's
// word or the fleet's clocks were then wrong, and no other copy may open beside it (rule 11).
func (p *planner) stillServing() fleet.VolumeID {
	was, _ := p.Cluster.GivenUp()
	for _, m := range was.Members {
		if p.Volumes[m.Volume].StillServes {
			return m.Volume
		}
	}
	return ""
}

// toPutBack is the member that a lapsed override has set aside on a volume, or zero.
func (p *planner) toPutBack(v fleet.VolumeID) fleet.MemberID {
	if agent := p.Volumes[v].Agent; agent != nil && p.Cluster.Lapsed.Has(agent.Identity.Generation()) {
		return agent.Aside.Member
	}
	return 0
}

// dropLapsedTestimony has a volume asked again until it is put back.
func (p *planner) dropLapsedTestimony() {
	for v, s := range p.Volumes {
		if s.Testimony != nil && p.Cluster.Lapsed.Has(s.Testimony.Identity.Generation()) && p.toPutBack(v) != 0 {
			s.Testimony = nil
			p.Volumes[v] = s
		}
	}
}
