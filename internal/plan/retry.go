package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"requorum/internal/admission"
	"requorum/internal/evidence"
	"requorum/internal/fleet"
)

// A source can fail with nothing wrong in its evidence: etcd crashes at each start, or the volume is
// too full to rewrite. Its log is likely the freshest, so it would be chosen again and again. It gives
// way to any other copy that will do. If there is none, its generation stays and it is tried there, since
// the cause may pass, and a try then costs no generation and changes no plan.

// failing reports whether a member keeps crashing, or can't be rewritten.
func (p *planner) failing(m fleet.Member) bool {
	agent := p.Volumes[m.Volume].Agent
	return agent != nil && (agent.Crashes >= crashLoop || p.unwritable(m))
}

// unwritable reports whether the member's rewrite has gone on failing, with no finding about its data.
func (p *planner) unwritable(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	rewritten := s.Agent != nil && s.Agent.Identity.Member == m.ID // by another replica, say
	return p.lasted("unwritable", m.Volume, s.RewriteFailed != nil && !definite(s.RewriteFailed.Reason) && !rewritten, replaceGrace/2)
}

// judge weighs a closed generation without the members that failed since it last opened. If the others
// have had time to testify and won't do, those are let back in, the one that was tried longest ago first.
// Until then the verdict is premature: it has no origin, and yet is no reason to ask a person.
func (p *planner) judge() (_ fleet.Case, _ evidence.Verdict, premature bool) {
	c := p.Cluster
	failing := p.members(func(m fleet.Member) bool { return c.Generation != c.Opened && p.failing(m) })
	lastTry := func(m fleet.Member) fleet.Generation {
		if m.Volume == c.Origin.Source {
			return c.Generation + 1
		}
		return p.Volumes[m.Volume].Agent.Identity.Generation()
	}
	slices.SortStableFunc(failing, func(a, b fleet.Member) int { return cmp.Compare(lastTry(a), lastTry(b)) })
	weigh := func(resting []fleet.Member) (fleet.Case, evidence.Verdict) {
		p.resting = resting
		all := p.evidence()
		return all, evidence.Judge(all)
	}
	rested := p.lasted("resting", "", len(failing) > 0, firstRest)
	all, verdict := weigh(failing)
	for i := 1; i <= len(failing) && verdict.Origin == nil && c.Override == nil && !premature; i++ {
		wider, again := weigh(failing[i:])
		if again.Origin != nil && rested {
			return wider, again, false
		}
		premature = again.Origin != nil
	}
	p.resting = failing
	return all, verdict, premature
}

// retried reports whether the volume is a source that fails, and is still being tried. One that is made
// from nothing or from a backup is not: a new volume does as well.
func (p *planner) retried(v fleet.VolumeID) bool {
	c, s := p.Cluster, p.Volumes[v]
	if v != c.Origin.Source || c.Opened == 0 || c.Origin.Backup != nil || !s.atHand() {
		return false
	}
	m := *c.Member(v)
	if s.Agent.Identity == c.Identity(m) {
		return s.Agent.Running && s.Agent.Crashes >= crashLoop
	}
	return p.awaitsRewrite(m) && p.unwritable(m) && s.RewriteFailed.Reason == fleet.Unchecked
}

// retrySource abandons the generation if another copy could be the source, and is blocked until then.
func (p *planner) retrySource() {
	source := p.Cluster.Origin.Source
	p.resting = p.members(func(m fleet.Member) bool {
		s, other := p.Volumes[m.Volume], m.Volume != source && p.failing(m)
		// A volume that can't rejoin warm, say, can be tried only as the source.
		tried := other && (s.Agent.Running || p.unwritable(m) && s.RewriteFailed.Reason == fleet.Unchecked)
		up := p.lasted("up", m.Volume, other && s.booted(), hungGrace+p.leisure())
		untried := p.lasted("untried", m.Volume, other && !tried, restartGrace+p.leisure())
		return p.failing(m) && !up && !untried
	})
	// Those that failed before are tried too, even if they are evicted and so will never be added.
	for _, m := range p.members(func(m fleet.Member) bool { return m.Volume == source || m.Former != 0 }) {
		if p.failing(m) || p.defect(m) == nil {
			p.advance(m, admission.Repair)
		}
	}
	testified := p.takeTestimony(0)
	verdict := evidence.Foresee(p.evidence())
	if verdict.Origin == nil {
		p.block(verdict, testified)
		return
	}
	// One that is still booting may be about to crash in the same way.
	other := verdict.Origin.Source
	if s := p.Volumes[other]; p.lasted("replaceable", other, true, restartGrace) || s.booted() && s.Agent.Crashes == 0 {
		p.evict(*p.Cluster.Member(source), "it kept crashing, or could not be rewritten")
		p.close(fmt.Sprintf("%s keeps failing, and %s can take its place", source, other))
		return
	}
	p.conclude("The source, %s, keeps failing, and %s is being tried.", source, other)
}

// leisure slows the turns that failed copies take as the source, once the outage is no longer young.
// Each turn is a new generation, and so a new plan, and a person needs time to accept one.
func (p *planner) leisure() time.Duration {
	if down := p.Now.Sub(p.Cluster.DownSince); down > briskTurns {
		return min(down/2, longestTurn)
	}
	return 0
}
