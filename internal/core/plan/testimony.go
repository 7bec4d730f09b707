package plan

import (
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// takeTestimony asks each volume and mirror that an agent answers for, and reports whether all have spoken.
// With seal zero it only reads.
func (p *planner) takeTestimony(seal fleet.Generation) (complete bool) {
	volumes := slices.Concat(p.Cluster.Members, p.olderVolumes())
	if seal == 0 || p.Cluster.Override != nil {
		volumes = append(volumes, p.keptVolumes()...)
	}
	return p.hear(volumes, seal)
}

// hear is takeTestimony of some volumes, and of the mirrors.
func (p *planner) hear(volumes []fleet.Member, seal fleet.Generation) (complete bool) {
	complete = true
	for _, m := range volumes {
		s := p.Volumes[m.Volume]
		if s.Agent == nil {
			continue
		}
		t := s.testimony()
		lacking := t == nil || t.SealedThrough < seal
		if lacking || p.Now.Sub(s.TestifiedAt) > rereadAfter {
			p.testify(m.Volume, seal, admission.Down)
		}
		// Passing over a large database while it is read could cost an override its best source.
		scrubbing := s.Agent.Scrubbing && p.thorough(seal)
		overdue := p.wait(p.watchOf(untestified, m.Volume, lacking && !scrubbing, replaceGrace))
		if scrubbing || lacking && !overdue {
			complete = false
		}
	}
	for _, mirror := range recovery.Donors(&p.Cluster) {
		heard := p.hearMirror(mirror, seal != 0)
		complete = complete && heard
	}
	return complete
}

// hearMirror asks a keeper, and reports whether there is nothing more to wait for.
func (p *planner) hearMirror(mirror fleet.Mirror, seal bool) (complete bool) {
	if !p.heard(mirror) {
		return true
	}
	t := p.mirrorTestimony(mirror)
	lacking := t == nil || seal && !t.Sealed && t.Fault == nil
	// What a sealed and intact mirror says can't change.
	if lacking || (!t.Sealed || t.Fault != nil) && p.Now.Sub(p.MirrorsAt[mirror.ID]) > rereadAfter {
		p.testifyMirror(mirror, seal)
	}
	if !lacking {
		return true
	}
	return p.wait(p.silenceOfMirror(mirror, replaceGrace))
}

func (p *planner) testifyMirror(mirror fleet.Mirror, seal bool) {
	p.do("", admission.Down, Step{Machine: mirror.Keeper, TestifyMirror: &message.TestifyMirrorRequest{ID: mirror.ID, Seal: seal}})
}

func (p *planner) silenceOfMirror(mirror fleet.Mirror, grace time.Duration) watch {
	return watch{Condition{timer: untestified, Mirror: mirror.ID, Generation: p.Cluster.Generation}, yes, grace}
}

// restsOnMirror reports whether some mirror counts in a verdict.
func (p *planner) restsOnMirror(verdict evidence.Verdict) bool {
	return slices.ContainsFunc(p.Cluster.InForce(p.Cluster.Opened), func(mirror fleet.Mirror) bool { return verdict.Mirrors[mirror.ID] == nil })
}

// heard reports whether a mirror's keeper is worth asking.
func (p *planner) heard(mirror fleet.Mirror) bool {
	keeper := p.Machines[mirror.Keeper]
	return keeper.ID != "" && !keeper.Silent
}

// mirrorTestimony is nil while the keeper is silent, since no tail could then be read from it.
func (p *planner) mirrorTestimony(mirror fleet.Mirror) *fleet.MirrorTestimony {
	if t, said := p.Mirrors[mirror.ID]; said && p.heard(mirror) {
		return &t
	}
	return nil
}

// olderVolumes are the retired volumes that could be a base, each as the member that it was.
func (p *planner) olderVolumes() []fleet.Member { return p.retiredWithData(false) }

// keptVolumes are those that were set aside. They may hold another history, so only an override can use one.
func (p *planner) keptVolumes() []fleet.Member { return p.retiredWithData(true) }

func (p *planner) retiredWithData(kept bool) (found []fleet.Member) {
	for _, r := range p.Cluster.Retired {
		if r.Keep == kept && p.volumeFacts(r.Volume).MayHaveData(&p.Cluster, r) {
			found = append(found, fleet.Member{Volume: r.Volume, ID: r.Member, Role: fleet.Joining})
		}
	}
	return found
}

// evidence is the case that the testimony so far makes.
func (p *planner) evidence() fleet.Case { return p.facts(p.resting).Case() }

// facts is the observation as package recovery takes it. resting is as in recovery.Facts.
func (p *planner) facts(resting bool) recovery.Facts {
	f := recovery.Facts{
		Cluster: p.Cluster, Floors: p.Floors, Resting: resting,
		Volumes: make(map[fleet.VolumeID]recovery.Volume, len(p.Volumes)), Mirrors: map[fleet.MirrorID]*fleet.MirrorTestimony{},
	}
	for v := range p.Volumes {
		f.Volumes[v] = p.volumeFacts(v)
	}
	for _, mirror := range p.Cluster.Mirrors {
		f.Mirrors[mirror.ID] = p.mirrorTestimony(mirror)
	}
	return f
}

func (p *planner) volumeFacts(v fleet.VolumeID) recovery.Volume {
	s := p.Volumes[v]
	facts := recovery.Volume{
		Testimony: s.testimony(), Gone: p.gone(v), Memberless: s.Agent != nil && s.Agent.Identity.Member == 0,
		Untouched: s.Where.Version == 0 || p.gone(v) || s.atHand() && s.Agent.Identity == fleet.Identity{} && s.Agent.Fault == nil,
		Placed:    s.placed(), Calls: s.Calls, Failure: s.RewriteFailed,
	}
	if t := facts.Testimony; t != nil && t.LogOnly != nil && p.Policy.Version < fleet.Version02 {
		facts.Testimony = new(t.OldForm())
	}
	if m := p.next.Member(v); m != nil { // this pass may have found it to have failed, or forgiven it
		facts.Failed = new(m.Failed)
	}
	return facts
}
