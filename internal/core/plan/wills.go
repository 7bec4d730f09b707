package plan

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// This file drafts, makes and drops a will while its cluster is healthy (rule 23). probate.go follows one that has taken effect.

func (p *planner) wantsWills() bool { return p.Policy.Wills && p.Policy.Version >= fleet.Version02 }

// WillDue reports whether an open cluster's will is not the one that it should have, going by its record and the
// machines alone. The observation needs only those, and the policy.
func WillDue(o Observation) bool {
	p, w := &planner{Observation: o, next: o.Cluster}, o.Cluster.Will
	if w == nil {
		return p.wantsWills() && p.draft(func(fleet.Member) (fleet.Tenure, fleet.Starts) { return "any", 0 }) != nil
	}
	return !w.At(fleet.WillMade) || p.willIsUnfit()
}

// LacksWill reports whether an open cluster would lose its quorum with one place, and has no will that could take effect.
func LacksWill(c *fleet.Cluster, machines map[fleet.MachineID]Machine) bool {
	if c.Phase != fleet.Open || c.Deleting {
		return false
	}
	place, exposed := (&planner{Observation: Observation{Machines: machines}, next: *c}).majoritysPlace()
	return exposed && (!c.Will.At(fleet.WillMade, fleet.WillInEffect) || !c.WillStands() || !covers(c.Will, place))
}

func covers(w *fleet.Will, place fleet.Place) bool {
	return w.Covers(func(s fleet.Site) bool { return s.Within(place) })
}

// tendWill comes last in a pass, since the will must describe the record as that pass leaves it.
func (p *planner) tendWill() {
	p.amendWill()
	w, healthy := p.next.Will, p.out.Verdict == None
	switch {
	case w == nil && healthy && p.wantsWills():
		p.next.Will = p.draft(p.tenureOf)
	case !w.At(fleet.WillDrafted, fleet.WillMade):
		return
	case p.willIsUnfit() || healthy && p.tenureHasEnded():
		p.next.Will = nil
	}
	if p.next.Will != nil && healthy {
		p.tendStandbys()
	}
}

// amendWill keeps a will up with its cluster's mirrors, in the same write that changes them. So the cluster has its
// will all through a mirror's move, and needs no new standbys.
func (p *planner) amendWill() {
	w := p.next.Will
	if !w.At(fleet.WillDrafted, fleet.WillMade) {
		return
	}
	if mirrors := p.mirrorsForWill(); !slices.EqualFunc(mirrors, w.Mirrors, func(a, b fleet.WillMirror) bool { return a.ID == b.ID }) {
		p.next.Will = new(*w)
		p.next.Will.Mirrors = mirrors
	}
}

func (p *planner) mirrorsForWill() (mirrors []fleet.WillMirror) {
	for _, m := range p.next.InForce(p.next.Generation) {
		mirrors = append(mirrors, fleet.WillMirror{ID: m.ID, Of: m.Of.Volume, Site: p.Machines[m.Keeper].Site()})
	}
	return mirrors
}

// willCovers reports whether the will covers the loss that it is for, or may once a mirror that is attaching is in force.
func (p *planner) willCovers() bool {
	place, exposed := p.majoritysPlace()
	return exposed && covers(p.next.Will, place) || slices.ContainsFunc(p.next.Mirrors, func(m fleet.Mirror) bool {
		return m.State == fleet.Attaching && m.Of.Generation() == p.next.Generation
	})
}

// willIsUnfit reports whether the will could not take effect, or would rest on a keeper that is not to be relied on.
func (p *planner) willIsUnfit() bool {
	return !p.wantsWills() || !p.next.WillStands() || !p.willCovers() || p.willCouldBeQuicker() || slices.ContainsFunc(p.next.Will.Standbys, func(s fleet.WillMirror) bool {
		keeper := p.Machines[s.Site.Machine]
		return keeper.ID == "" || keeper.Silent || keeper.shunned()
	})
}

// tenureHasEnded reports whether an agent would refuse the will's word, or its heir's seal.
func (p *planner) tenureHasEnded() bool {
	return slices.ContainsFunc(p.next.Will.Voters, func(voter fleet.WillVoter) bool {
		agent := p.Volumes[voter.Volume].Agent
		return voter.Tenure != "" && agent != nil && agent.Tenure != voter.Tenure
	})
}

func (p *planner) tenureOf(m fleet.Member) (fleet.Tenure, fleet.Starts) {
	if s := p.Volumes[m.Volume]; p.holds(m) && s.Where.Machine == m.Machine {
		return s.Agent.Tenure, s.Agent.Starts
	}
	return "", 0
}

// tendStandbys has the keepers make the standbys, and makes the will once both have. Later it only checks that they still have them.
func (p *planner) tendStandbys() {
	w, ready := p.next.Will, 0
	for _, s := range w.Standbys {
		t, said := p.Mirrors[s.ID]
		late := answerOf(!said && w.At(fleet.WillDrafted))
		if late == yes && !slices.Contains(p.StandbysAsked, s.ID) { // a long queue is no fault of the keeper's
			late = unknown
		}
		overdue := p.wait(watch{Condition{timer: unmirrored, Mirror: s.ID}, late, attachGrace})
		switch {
		case overdue, said && !t.Unused:
			p.next.Will = nil
			return
		case said:
			ready++
		default:
			p.do("", admission.Background, Step{Machine: s.Site.Machine, Standby: &message.StandbyRequest{ID: s.ID, Of: w.Heir}})
		}
	}
	if w.At(fleet.WillDrafted) && ready == len(w.Standbys) {
		p.next.StageWill(fleet.WillMade)
	}
}

// draft returns a will against the loss of the widest place that holds a majority of the voters, or nil if there is no
// such place, or no will would cover its loss. tenureOf gives none for a member that could not be an heir.
func (p *planner) draft(tenureOf func(fleet.Member) (fleet.Tenure, fleet.Starts)) *fleet.Will {
	c := &p.next
	place, exposed := p.majoritysPlace()
	if !exposed || !c.Settled() || !c.MayHaveWill() {
		return nil
	}
	w := &fleet.Will{ID: fleet.WillID(p.Nonce), Stage: fleet.WillDrafted, Mirrors: p.mirrorsForWill()}
	var survivors []fleet.Member
	for _, m := range c.Members {
		voter := fleet.WillVoter{Volume: m.Volume, Member: m.ID, Site: p.Machines[m.Machine].Site()}
		if !voter.Site.Within(place) {
			voter.Tenure, voter.Starts = tenureOf(m)
		}
		w.Voters = append(w.Voters, voter)
		if voter.Tenure != "" {
			survivors = append(survivors, m)
		}
	}
	if len(survivors) == 0 {
		return nil
	}
	heir := c.Identity(slices.MinFunc(survivors, func(a, b fleet.Member) int {
		return cmp.Or(p.byPace(a, b), p.byCalls(a, b), p.bySteadiness(a, b), cmp.Compare(a.Address.HeirOrder(), b.Address.HeirOrder()))
	}))
	w.Heir = heir.In(c.NextGeneration(), heir.LineageOf())
	taken := []fleet.Site{w.Voter(heir.Volume).Site}
	for _, suffix := range []fleet.MirrorID{"a", "b"} {
		site, found := p.pickStandby(place, taken)
		if !found {
			return nil
		}
		taken, w.Standbys = append(taken, site), append(w.Standbys, fleet.WillMirror{ID: fleet.MirrorID(p.Nonce) + suffix, Of: heir.Volume, Site: site})
	}
	if !covers(w, place) {
		return nil
	}
	return w
}

// majoritysPlace returns the widest place that holds a majority of the members, and not all of them.
func (p *planner) majoritysPlace() (_ fleet.Place, found bool) {
	for _, m := range p.next.Members {
		for _, place := range p.Machines[m.Machine].Site().Places() {
			inside := len(p.members(func(other fleet.Member) bool { return p.Machines[other.Machine].Site().Within(place) }))
			if inside >= fleet.Majority(len(p.next.Members)) && inside < len(p.next.Members) {
				return place, true
			}
		}
	}
	return fleet.Place{}, false
}

// pickStandby finds a keeper outside a place, as far as can be from the heir and any other standby.
func (p *planner) pickStandby(outside fleet.Place, taken []fleet.Site) (best fleet.Site, found bool) {
	var least []int
	zones := p.zones()
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		if name.Place() == outside {
			continue
		}
		for id := range zones[name].walk(fleet.VolumeID(p.Nonce+strconv.Itoa(len(taken))), false) {
			machine := p.Machines[id]
			site := machine.Site()
			if !machine.mayKeep() || site.Within(outside) || slices.Contains(taken, site) {
				continue
			}
			cost := []int{machine.slowCost(), sharing(taken, site.RackPlace()), sharing(taken, name.Place()), machine.unsteadyCost(), hash(p.Nonce + string(id))}
			if !found || slices.Compare(cost, least) < 0 {
				best, least, found = site, cost, true
			}
			if cost[0]+cost[1] == 0 && !machine.Unsteady { // no other machine of the zone is further
				break
			}
		}
	}
	return best, found
}

// sharing counts the sites in a place.
func sharing(sites []fleet.Site, place fleet.Place) (n int) {
	for _, s := range sites {
		if s.Within(place) {
			n++
		}
	}
	return n
}
