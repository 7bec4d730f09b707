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
	"requorum/internal/core/room"
)

// What makes one set of mirrors dearer than another that covers as much. A mirrored leader waits for
// its keeper at every write, where a follower is outvoted.
const leaderCost, newCost = 1, 2

// newMirrorBytes is the least room that a keeper needs for one more mirror: two of its segments.
const newMirrorBytes = 8 << 20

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
// membership that may be in force. Unless its log is being archived, a mirror is cover only if a member that would outlive
// the same loss has the entry that it begins after.
func Cover(o Observation, archived bool) ([]cover.Member, []cover.Voters) {
	p := &planner{Observation: o, next: o.Cluster}
	return p.coverMembers(func(m fleet.Member, mirror fleet.Mirror) bool {
		return archived || slices.ContainsFunc(o.Cluster.Members, func(base fleet.Member) bool {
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
	anywhere := map[fleet.MemberID]bool{}
	for _, m := range voting {
		anywhere[m.ID] = policy == fleet.MirrorAll || must(fleet.MirrorNone, m)
		if offer, ok := p.offer(p.memberByID(m.ID), members, nil, anywhere[m.ID]); ok {
			offers = append(offers, offer)
		}
	}
	chosen := cover.Choose(policy, members, offers, memberships...)
	// Each keeps away from those before it, so that one loss stalls few members. A new mirror gives way to one that exists.
	slices.SortStableFunc(chosen, func(a, b cover.Offer) int { return cmp.Compare(a.Cost/newCost, b.Cost/newCost) })
	for i := 1; i < len(chosen); i++ {
		chosen[i], _ = p.offer(p.memberByID(chosen[i].Member), members, chosen[:i], anywhere[chosen[i].Member]) // it had one just now
	}
	for _, first := range chosen {
		if m := p.memberByID(first.Member); p.alone(m) {
			chosen = append(chosen, p.secondMirror(m, members, chosen)...)
		}
	}
	return chosen
}

// secondMirror is for a lone voter, whose first mirror would otherwise be the only copy of its writes once its disk is lost.
// The voter can do without it, so it is not tried on a machine that has just failed.
func (p *planner) secondMirror(m fleet.Member, members []cover.Member, placed []cover.Offer) []cover.Offer {
	second, found := p.offer(m, members, placed, false)
	if !found || p.held(m, second) == nil && p.setbacksAt(p.Machines[second.Keeper.Machine].Site(), true) > 0 {
		return nil
	}
	return []cover.Offer{second}
}

func (p *planner) mirrorPolicy() fleet.MirrorPolicy {
	return cmp.Or(p.next.Spec.Mirror, p.Policy.Mirror, fleet.MirrorExposed)
}

// offer is the mirror that a member has, unless a new one would cover more. It comes on top of those that are placed.
func (p *planner) offer(m fleet.Member, members []cover.Member, placed []cover.Offer, anywhere bool) (cover.Offer, bool) {
	at, offer := p.placeOf(p.machineOf(m)), cover.Offer{Member: m.ID}
	if s := p.Volumes[m.Volume].Member; s != nil && s.Leader == m.ID {
		offer.Cost = leaderCost
	}
	keeper, found := p.pickKeeper(m, members, placed, anywhere)
	var has []cover.Place
	for _, mirror := range slices.Concat(p.mirrorsOf(m, fleet.InForce), p.mirrorsOf(m, fleet.Attaching)) {
		if place := p.placeOf(mirror.Keeper); !p.broken(mirror) && !p.late(mirror) && place != at && !keeps(placed, m, mirror.Keeper) {
			has = append(has, place)
		}
	}
	if len(has) > 0 {
		compare := func(a, b cover.Place) int { return slices.Compare(p.flaws(a, at, placed), p.flaws(b, at, placed)) }
		offer.Keeper = slices.MinFunc(has, compare)
		if !found || compare(offer.Keeper, keeper) <= 0 {
			return offer, true
		}
	}
	offer.Keeper, offer.Cost = keeper, offer.Cost+newCost
	return offer, found
}

func keeps(placed []cover.Offer, m fleet.Member, keeper fleet.MachineID) bool {
	return slices.ContainsFunc(placed, func(o cover.Offer) bool { return o.Member == m.ID && o.Keeper.Machine == keeper })
}

func keepersOf(placed []cover.Offer) (keepers []cover.Place) {
	for _, o := range placed {
		keepers = append(keepers, o.Keeper)
	}
	return keepers
}

// flaws are what a mirror is worth moving for, the worst first. A loss that takes a keeper together with a voter, or with
// another keeper, stops two members. Fewer than three voters are about to change, and stop for less anyway, so their
// mirrors move only under the policy all, which is meant to outlive the loss of every member's machine.
func (p *planner) flaws(keeper, of cover.Place, placed []cover.Offer) []int {
	var voters []cover.Place
	for _, m := range p.next.Members {
		if m.Role == fleet.Voter && m.Evict == nil {
			voters = append(voters, p.placeOf(p.machineOf(m)))
		}
	}
	flaws := []int{0, cover.Shares(keeper, of), p.Machines[keeper.Machine].slowCost()}
	if p.Machines[keeper.Machine].shunned() {
		flaws[0] = 1
	}
	switch {
	case len(voters) >= enoughCopies:
		return append(flaws, cover.Nearest(keeper, voters), cover.Nearest(keeper, keepersOf(placed)))
	case p.mirrorPolicy() == fleet.MirrorAll && slices.Contains(voters, keeper):
		return append(flaws, 1)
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
func (p *planner) pickKeeper(m fleet.Member, members []cover.Member, placed []cover.Offer, anywhere bool) (best cover.Place, found bool) {
	at, tried, bestCost := p.placeOf(p.machineOf(m)), p.mirrorsOf(m, fleet.Attaching, fleet.InForce, fleet.Released), []int(nil)
	zones, near, keepers := p.zones(), p.occupied(members), keepersOf(placed)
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
			if id == at.Machine || !machine.mayKeep() || keeps(placed, m, id) ||
				slices.ContainsFunc(tried, func(mirror fleet.Mirror) bool { return mirror.Keeper == id && !p.mayKeepAgain(mirror) }) {
				continue
			}
			place, again := p.placeOf(id), 0
			if slices.ContainsFunc(tried, func(mirror fleet.Mirror) bool { return mirror.Keeper == id }) {
				again = 1
			}
			cost := []int{0, unanswered + p.setbacksAt(machine.Site(), true), again, cover.Shares(place, at), machine.slowCost(), cover.Rank(place, at, near), cover.Nearest(place, keepers), machine.unsteadyCost(), hash(p.Nonce + string(id))}
			if risky {
				cost[0] = 1
			}
			if !found || slices.Compare(cost, bestCost) < 0 {
				best, bestCost, found = place, cost, true
			}
			// No other machine of the zone is further from the members and the other keepers.
			if cost[1] == unanswered && again == 0 && !machine.Pace.Slow && !machine.Unsteady && cover.Nearest(place, near) <= 1 && cover.Nearest(place, keepers) <= 1 {
				break
			}
		}
	}
	return best, found
}

// mayKeep reports whether the machine could be given a new mirror.
func (m Machine) mayKeep() bool {
	return !m.Silent && !m.Suspect && !m.CutOff && !m.shunned() && m.Room.Disk.Takes(newMirrorBytes, room.Recovery)
}

// mayKeepAgain reports whether a mirror was released through no fault of its keeper, as a full one is. That keeper is a
// better place for the next than one that has failed, where each try stalls the member.
func (p *planner) mayKeepAgain(mirror fleet.Mirror) bool {
	keeper := p.Machines[mirror.Keeper]
	return mirror.State == fleet.Released && keeper.blamable() && p.setbacksAt(keeper.Site(), true) == 0
}

// occupied are the places of the members, and of those that are about to join them. A mirror there would be lost
// together with them. After a hot recovery most joiners are on machines that have just died, and will join elsewhere.
func (p *planner) occupied(members []cover.Member) (places []cover.Place) {
	for _, m := range members {
		places = append(places, m.At)
	}
	for _, m := range p.next.Members {
		if machine := p.Machines[cmp.Or(p.machineOf(m), m.Seat)]; m.Role == fleet.Joining && machine.ID != "" && !machine.Silent && !machine.Suspect {
			places = append(places, p.placeOf(machine.ID))
		}
	}
	return places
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
