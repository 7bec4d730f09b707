package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/cover"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// What makes one set of mirrors dearer than another that covers as much. A mirrored leader waits for
// its keeper at every write, where a follower is outvoted.
const leaderCost, newCost = 1, 2

// lateMirror is longer than a whole recovery takes in a storm.
const lateMirror = 2 * time.Second

// MirrorsDue reports whether an open cluster's mirrors are not those that it should have, going by its
// record and the machines alone. The observation needs only those, and the policy.
func MirrorsDue(o Observation) bool {
	p := &planner{Observation: o, next: o.Cluster}
	current := slices.DeleteFunc(slices.Clone(o.Cluster.Mirrors), func(m fleet.Mirror) bool {
		member := o.Cluster.Member(m.Of.Volume)
		return m.Of.Generation() != o.Cluster.Generation || m.State == fleet.Idle || m.State == fleet.Discarded || member == nil || !p.inReach(*member)
	})
	wanted := p.wantedMirrors()
	return o.Cluster.Phase == fleet.Open && (len(current) != len(wanted) || !p.allInForce(wanted))
}

// Cover describes a cluster for package cover: its members with their mirrors in force, and each
// membership that may be in force. A mirror that begins beyond every other member's floor is no cover.
func Cover(o Observation) ([]cover.Member, []cover.Voters) {
	p := &planner{Observation: o, next: o.Cluster}
	return p.coverMembers(func(m fleet.Member, mirror fleet.Mirror) bool {
		return slices.ContainsFunc(o.Cluster.Members, func(base fleet.Member) bool {
			outside := cover.Shares(p.placeOf(p.machineOf(base)), p.placeOf(p.machineOf(m))) <= cover.Shares(p.placeOf(mirror.Keeper), p.placeOf(p.machineOf(m)))
			return base.Volume != m.Volume && outside && o.Floors[o.Cluster.Identity(base).FloorKey()].Commit.Index >= mirror.From
		})
	}), p.memberships()
}

// wantedMirrors is the policy's choice among the voters in reach.
func (p *planner) wantedMirrors() []cover.Offer {
	if p.next.Phase == fleet.Opening && !opensAlone(p.next) && len(p.voters()) < fewestCopies {
		return nil
	}
	policy, memberships := p.mirrorPolicy(), slices.Concat(p.memberships(), p.intended)
	members := p.coverMembers(func(m fleet.Member, _ fleet.Mirror) bool { return !p.inReach(m) })
	voting := slices.DeleteFunc(slices.Clone(members), func(m cover.Member) bool {
		return !m.InReach || !slices.ContainsFunc(memberships, func(v cover.Voters) bool { return slices.Contains(v, m.ID) })
	})
	must := func(policy fleet.MirrorPolicy, m cover.Member) bool {
		return slices.ContainsFunc(memberships, func(v cover.Voters) bool { return cover.Must(policy, members, v, m.ID) })
	}
	if !slices.ContainsFunc(voting, func(m cover.Member) bool { return must(policy, m) }) &&
		(policy == fleet.MirrorNone || len(cover.Exposed(members, memberships...)) == 0) {
		return nil // without looking at the fleet's machines
	}
	var offers []cover.Offer
	for _, m := range voting {
		if offer, ok := p.offer(p.memberByID(m.ID), members, policy == fleet.MirrorAll || must(fleet.MirrorNone, m)); ok {
			offers = append(offers, offer)
		}
	}
	return cover.Choose(policy, members, offers, memberships...)
}

func (p *planner) mirrorPolicy() fleet.MirrorPolicy {
	return cmp.Or(p.next.Spec.Mirror, p.Policy.Mirror, fleet.MirrorExposed)
}

// offer is the mirror that a member has, unless a new one would cover more.
func (p *planner) offer(m fleet.Member, members []cover.Member, anywhere bool) (cover.Offer, bool) {
	at, offer := p.placeOf(p.machineOf(m)), cover.Offer{Member: m.ID}
	if s := p.Volumes[m.Volume].Member; s != nil && s.Leader == m.ID {
		offer.Cost = leaderCost
	}
	keeper, found := p.pickKeeper(m, members, anywhere)
	var has []cover.Place
	for _, mirror := range slices.Concat(p.mirrorsOf(m, fleet.InForce), p.mirrorsOf(m, fleet.Attaching)) {
		if place := p.placeOf(mirror.Keeper); !p.broken(mirror) && !p.late(mirror) && place != at {
			has = append(has, place)
		}
	}
	if len(has) > 0 {
		compare := func(a, b cover.Place) int { return slices.Compare(p.flaws(a, at), p.flaws(b, at)) }
		offer.Keeper = slices.MinFunc(has, compare)
		if !found || compare(offer.Keeper, keeper) <= 0 {
			return offer, true
		}
	}
	offer.Keeper, offer.Cost = keeper, offer.Cost+newCost
	return offer, found
}

// flaws are what a mirror is worth moving for, the worst first. Only the policy all is meant to outlive the
// loss of every member's machine.
func (p *planner) flaws(keeper, of cover.Place) []int {
	flaws := []int{0, cover.Shares(keeper, of), 0}
	if p.Machines[keeper.Machine].shunned() {
		flaws[0] = 1
	}
	if p.mirrorPolicy() == fleet.MirrorAll && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role == fleet.Voter && m.Evict == nil && p.machineOf(m) == keeper.Machine
	}) {
		flaws[2] = 1
	}
	return flaws
}

// late reports whether a lone voter has waited so long for a mirror that another is tried beside it, in
// another zone. It may be cut off from its keeper, and nothing shows that but the wait.
func (p *planner) late(mirror fleet.Mirror) bool {
	return len(votersOf(p.Cluster)) == 1 && mirror.State == fleet.Attaching && p.status(mirror).Waited >= lateMirror && !p.filling(mirror)
}

// held returns the mirror on record that an offer stands for, or nil.
func (p *planner) held(m fleet.Member, offer cover.Offer) *fleet.Mirror {
	for _, mirror := range p.mirrorsOf(m, fleet.Attaching, fleet.InForce) {
		if mirror.Keeper == offer.Keeper.Machine {
			return &mirror
		}
	}
	return nil
}

// pickKeeper finds the best machine for a new mirror of a member. Equals are taken at random, which
// spreads the mirrors and leads away from a keeper that has just failed.
func (p *planner) pickKeeper(m fleet.Member, members []cover.Member, anywhere bool) (best cover.Place, found bool) {
	at, tried, bestCost := p.placeOf(p.machineOf(m)), p.mirrorsOf(m, fleet.Attaching, fleet.InForce, fleet.Released), []int(nil)
	zones := p.zones()
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		// If the ledger dies with the keeper, nothing can release the mirror, and a sound cluster stalls.
		risky := name == p.Policy.LedgerZone && !p.mostlyIn(name)
		if risky && !anywhere {
			continue
		}
		unanswered := 0
		for _, mirror := range tried {
			if p.late(mirror) && p.Machines[mirror.Keeper].Zone == name {
				unanswered++
			}
		}
		for id := range zones[name].walk(fleet.VolumeID(p.Nonce)+m.Volume.Short(), false) {
			machine := p.Machines[id]
			if id == at.Machine || machine.CutOff || machine.shunned() ||
				slices.ContainsFunc(tried, func(mirror fleet.Mirror) bool { return mirror.Keeper == id }) {
				continue
			}
			place, near, joiners := p.placeOf(id), members, p.joinersOn(id)
			if joiners > 0 {
				near = []cover.Member{{At: place}}
			}
			cost := []int{0, unanswered + p.setbacksAt(machine.Site(), true), cover.Rank(place, at, near), joiners, hash(p.Nonce + string(id))}
			if risky {
				cost[0] = 1
			}
			if !found || slices.Compare(cost, bestCost) < 0 {
				best, bestCost, found = place, cost, true
			}
			// No other machine of the zone is further from the members.
			if cost[1] == unanswered && cost[3] == 0 && !slices.ContainsFunc(members, func(other cover.Member) bool { return cover.Shares(place, other.At) > 1 }) {
				break
			}
		}
	}
	return best, found
}

// joinersOn counts the members that are about to run on a machine. A mirror there would be lost together with them.
func (p *planner) joinersOn(id fleet.MachineID) (n int) {
	for _, m := range p.next.Members {
		if m.Role == fleet.Joining && cmp.Or(p.machineOf(m), m.Seat) == id {
			n++
		}
	}
	return n
}

func (p *planner) mostlyIn(zone fleet.Zone) bool {
	there := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.Machines[p.machineOf(m)].Zone == zone })
	return len(there) >= fleet.Majority(len(votersOf(p.next)))
}

// coverMembers lists the voters and learners, with those of their mirrors in force that count.
func (p *planner) coverMembers(counts func(fleet.Member, fleet.Mirror) bool) (members []cover.Member) {
	for _, m := range p.members(func(m fleet.Member) bool { return m.Role != fleet.Joining }) {
		member := cover.Member{ID: m.ID, At: p.placeOf(p.machineOf(m)), InReach: p.inReach(m)}
		for _, mirror := range p.mirrorsOf(m, fleet.InForce) {
			if !p.Machines[mirror.Keeper].Silent && counts(m, mirror) {
				member.Keepers = append(member.Keepers, p.placeOf(mirror.Keeper))
			}
		}
		members = append(members, member)
	}
	return members
}

// memberships are the voters on record, and those that the proposal on record would leave.
func (p *planner) memberships() []cover.Voters {
	all := []cover.Voters{votersOf(p.next)}
	if proposal := p.next.Proposal; proposal != nil {
		if after, ok := evidence.Apply(proposal.From, proposal.Change); ok && !slices.Equal(after.Voters(), all[0]) {
			all = append(all, after.Voters())
		}
	}
	return all
}

func votersOf(c fleet.Cluster) (voters cover.Voters) {
	for _, m := range c.Members {
		if m.Role == fleet.Voter {
			voters = append(voters, m.ID)
		}
	}
	slices.Sort(voters)
	return voters
}

// inReach reports whether a member's volume could testify, as far as is known.
func (p *planner) inReach(m fleet.Member) bool {
	machine, s := p.Machines[p.machineOf(m)], p.Volumes[m.Volume]
	return machine.ID != "" && !machine.Silent && (s.Agent == nil || s.Agent.Mounted && s.Agent.Fault == nil)
}

// machineOf is where a member's volume is, or else where it last ran.
func (p *planner) machineOf(m fleet.Member) fleet.MachineID {
	return cmp.Or(p.Volumes[m.Volume].Where.Machine, m.Machine)
}

func (p *planner) placeOf(id fleet.MachineID) cover.Place {
	return cover.Place{Zone: p.Machines[id].Zone, Rack: p.Machines[id].Rack, Machine: id}
}

// memberByID returns the zero member if none has the ID.
func (p *planner) memberByID(id fleet.MemberID) fleet.Member {
	if i := slices.IndexFunc(p.next.Members, func(m fleet.Member) bool { return m.ID == id }); i >= 0 {
		return p.next.Members[i]
	}
	return fleet.Member{}
}

// newMirrorID is random, since the nonce is.
func (p *planner) newMirrorID() fleet.MirrorID {
	p.mirrorsMade++
	return fleet.MirrorID(fmt.Sprint(p.Nonce, p.mirrorsMade))
}
