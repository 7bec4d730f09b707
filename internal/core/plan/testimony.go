package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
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
	for _, mirror := range p.donors() {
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

// donors are the mirrors that may have entries of the history, whether or not they count.
func (p *planner) donors() []fleet.Mirror {
	return slices.DeleteFunc(slices.Clone(p.Cluster.Mirrors), func(mirror fleet.Mirror) bool { return !p.Cluster.CopyOf(mirror).Joins })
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
		if r.Keep == kept && p.mayHaveData(r) {
			found = append(found, fleet.Member{Volume: r.Volume, ID: r.Member, Role: fleet.Joining})
		}
	}
	return found
}

func (p *planner) mayHaveData(r fleet.Retired) bool {
	s := p.Volumes[r.Volume]
	return !r.Deleting && !p.Cluster.Deleting && !p.gone(r.Volume) && (s.Agent == nil || s.Agent.Identity.Member != 0)
}

func (p *planner) evidence() fleet.Case { return p.assemble(p.resting) }

// assemble makes the case. Among equally fresh logs the first wins, so the volumes that could
// start soonest come first, and of those the one that holds most calls, since the others answer later.
// With resting, those that have failed as the source can't be it again.
func (p *planner) assemble(resting bool) fleet.Case {
	c := p.Cluster
	all := fleet.Case{UID: c.UID, Opened: c.Opened, Closing: c.Generation, History: p.soundFrom(), LeapPast: c.LeapPast, Disputed: c.Dispute != "", Floors: fleet.Floors{}}
	if c.Unopened() {
		all.Earlier = &c.Origin
	}
	if i := slices.IndexFunc(c.Lapsed, func(gap fleet.Gap) bool { return gap.After >= c.Opened }); i >= 0 {
		all.Lapsed = c.Lapsed[i:]
	}
	for id, floor := range p.Floors {
		if id.Generation() == c.Opened {
			all.Floors[id] = floor
		}
	}
	rank := func(m fleet.Member) int {
		if m.Evict != nil {
			return 2
		}
		return min(p.progress(m.Volume), 1)
	}
	order := func(a, b fleet.Member) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), p.byCalls(a, b), p.frozenAt(b).Compare(p.frozenAt(a)))
	}
	for _, m := range slices.SortedStableFunc(slices.Values(p.asWitnesses()), order) {
		if m.Fresh && m.Role == fleet.Joining {
			continue // it was never proposed as a member, so waiting for it could not help
		}
		w := fleet.Witness{Volume: m.Volume, Member: m.Former, Unsound: m.Unsound(), Short: m.Short, Testimony: p.Volumes[m.Volume].testimony()}
		w.Gone, w.StillShort = p.gone(m.Volume), evidence.StillShort(all, w)
		w = p.withFailure(w, m.Failed, resting)
		if !c.Unopened() {
			w.Member, all.Floors[c.Identity(m).FloorKey()] = m.ID, p.floor(m)
		}
		all.Witnesses = append(all.Witnesses, w)
		rejoining := m.Role == fleet.Joining || c.Unopened()
		if t := w.Testimony; t != nil && (m.Short || t.Undone != "" || c.Lapsed.Has(t.Identity.Generation()) || rejoining && predates(t.Identity, c.Opened, w.Member)) {
			all.Older = append(all.Older, p.older(w, m.Former))
		}
	}
	for _, r := range c.Retired {
		w := fleet.Witness{Volume: r.Volume, Unsound: r.Unsound, Testimony: p.Volumes[r.Volume].testimony()}
		switch {
		case w.Testimony == nil || !p.mayHaveData(r):
		case r.Keep:
			w.Shares = p.served(*w.Testimony)
			all.Kept = append(all.Kept, w)
		default:
			all.Older = append(all.Older, p.older(p.withFailure(w, r.Failed, resting), 0))
		}
	}
	for _, mirror := range p.donors() {
		all.Mirrors = append(all.Mirrors, fleet.MirrorWitness{Mirror: mirror, Testimony: p.mirrorTestimony(mirror)})
	}
	return all
}

// predates reports whether a volume is still what it was before it was given a member ID in a generation.
func predates(held fleet.Identity, g fleet.Generation, id fleet.MemberID) bool {
	return held.Generation() < g || held.Generation() == g && held.Member < id
}

// withFailure adds the last generation in which a volume failed as the source, if there is one.
func (p *planner) withFailure(w fleet.Witness, failed fleet.Generation, resting bool) fleet.Witness {
	w.Failed = failed
	if resting && failed != 0 {
		w.Crashing, w.Failure = true, p.Volumes[w.Volume].RewriteFailed
	}
	return w
}

// asWitnesses are the members on record, with any failure that this pass has found.
func (p *planner) asWitnesses() []fleet.Member {
	members := slices.Clone(p.Cluster.Members)
	for i, m := range members {
		if now := p.next.Member(m.Volume); now != nil {
			members[i].Failed = now.Failed
		}
	}
	return members
}

// older adds what the record knows of an older volume's history. former is as in shared.
func (p *planner) older(w fleet.Witness, former fleet.MemberID) fleet.Witness {
	if t := w.Testimony; t.Disk != nil {
		// An override that guaranteed nothing may have chosen another history, which is not the cluster's until it opens.
		origin := p.Cluster.Origin
		foreign := p.Cluster.Unopened() && origin.Kind() == fleet.NewHistory && origin.Committed.Index == 0
		w.Shares = p.Cluster.Dissenter(w.Volume) != nil || p.served(*t) || !foreign && origin.Log.Shows(t.Disk.Commit, p.shared(t.Identity, former))
	}
	return w
}

// served reports whether a volume is of a generation that opened, with no override since. All that it committed is then
// the cluster's, however many recoveries it has missed.
func (p *planner) served(t fleet.Testimony) bool {
	c, g := p.Cluster, t.Identity.Generation()
	opened := slices.ContainsFunc(c.Openings, func(o fleet.OpenedAt) bool { return o.Generation == g })
	return t.Disk != nil && (g == c.Opened || opened && t.Disk.Revision >= p.soundFrom())
}

// soundFrom is the first history that no override gave up. Until a rebuilt record is proved, any may have been.
func (p *planner) soundFrom() fleet.Revision {
	if p.Cluster.MayLackDecisions() {
		return max(p.Cluster.History, p.Cluster.LeapPast)
	}
	return p.Cluster.History
}
