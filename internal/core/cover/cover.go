// Package cover says which losses a cluster's evidence would outlive, and which voters to mirror so
// that it outlives more. It is pure.
package cover

import (
	"math/bits"
	"slices"

	"requorum/internal/core/fleet"
)

// Place is where a machine is.
type Place struct {
	Zone    fleet.Zone
	Rack    fleet.Rack
	Machine fleet.MachineID
}

// Scope is how much around a machine is lost with it.
type Scope int

// The scopes, in the order that they are covered.
const (
	Machine Scope = iota
	Rack
	Zone
	scopes
)

// Loss is a machine, rack or zone that dies with its disks. The parts of Place below its scope are empty.
type Loss struct {
	Scope Scope
	Place Place
}

func lossAround(p Place, scope Scope) Loss {
	if scope > Machine {
		p.Machine = ""
	}
	if scope > Rack {
		p.Rack = ""
	}
	return Loss{scope, p}
}

// Takes reports whether a machine dies in the loss.
func (l Loss) Takes(p Place) bool { return lossAround(p, l.Scope) == l }

// String is the name of the place.
func (l Loss) String() string {
	return [scopes]string{string(l.Place.Machine), string(l.Place.Rack), string(l.Place.Zone)}[l.Scope]
}

// Member is one member as it is now.
type Member struct {
	ID fleet.MemberID
	At Place
	// InReach is set if its volume is sound, and on a machine that answers.
	InReach bool
	// Keepers are the answering machines that hold a mirror of it.
	Keepers []Place
}

// Voters is one membership's.
type Voters []fleet.MemberID

// Outlives reports whether a majority of the voters could still testify after the loss of the machines for which
// lost is true. A member counts once. No database need be left, since the backup store is a base too (rule 14).
func Outlives(members []Member, voters Voters, lost func(Place) bool) bool {
	witnesses := 0
	for _, m := range members {
		left := m.InReach && !lost(m.At)
		if slices.Contains(voters, m.ID) && (left || slices.ContainsFunc(m.Keepers, func(k Place) bool { return !lost(k) })) {
			witnesses++
		}
	}
	return witnesses >= fleet.Majority(len(voters))
}

// Exposed lists the single losses that would leave some membership without a majority's evidence.
func Exposed(members []Member, memberships ...Voters) (exposed []Loss) {
	for scope := range scopes {
		for _, m := range members {
			loss := lossAround(m.At, scope)
			if m.InReach && !slices.Contains(exposed, loss) &&
				slices.ContainsFunc(memberships, func(v Voters) bool { return !Outlives(members, v, loss.Takes) }) {
				exposed = append(exposed, loss)
			}
		}
	}
	return exposed
}

// Offer is a mirror that a voter in reach has, or could have.
type Offer struct {
	Member fleet.MemberID
	Keeper Place
	// Cost breaks ties between as many mirrors that cover as much.
	Cost int
}

// Choose returns the offers that a policy takes. The members' own Keepers are those that stay whatever
// is chosen, and each member has one offer at most.
func Choose(policy fleet.MirrorPolicy, members []Member, offers []Offer, memberships ...Voters) []Offer {
	var forced uint
	for i, o := range offers {
		if slices.ContainsFunc(memberships, func(v Voters) bool { return Must(policy, members, v, o.Member) }) {
			forced |= 1 << i
		}
	}
	best := forced
	if policy != fleet.MirrorNone {
		best = cheapest(members, offers, forced, memberships)
	}
	return pick(offers, best)
}

// Must reports whether a policy mirrors a member whatever that covers.
func Must(policy fleet.MirrorPolicy, members []Member, voters Voters, id fleet.MemberID) bool {
	inReach := 0
	for _, m := range members {
		if m.InReach && slices.Contains(voters, m.ID) {
			inReach++
		}
	}
	return slices.Contains(voters, id) && (len(voters) == 1 || policy == fleet.MirrorAll || policy != fleet.MirrorNone && inReach <= 2)
}

// cheapest tries every set of offers, of which a cluster has 128 at most.
func cheapest(members []Member, offers []Offer, forced uint, memberships []Voters) (best uint) {
	var bestCost []int
	for set := forced; set < 1<<len(offers); set = (set + 1) | forced {
		with, cost := slices.Clone(members), make([]int, scopes+2)
		for _, o := range pick(offers, set) {
			m := &with[slices.IndexFunc(with, func(m Member) bool { return m.ID == o.Member })]
			m.Keepers, cost[scopes+1] = append(slices.Clip(m.Keepers), o.Keeper), cost[scopes+1]+o.Cost
		}
		exposed := 0
		for _, voters := range memberships {
			for _, loss := range Exposed(with, voters) {
				cost[loss.Scope]++
				exposed++
			}
		}
		if set == forced && exposed == 0 {
			return set // as for nearly every cluster, nearly always
		}
		cost[scopes] = bits.OnesCount(set)
		if bestCost == nil || slices.Compare(cost, bestCost) < 0 {
			best, bestCost = set, cost
		}
	}
	return best
}

func pick(offers []Offer, set uint) (picked []Offer) {
	for i, o := range offers {
		if set&(1<<i) != 0 {
			picked = append(picked, o)
		}
	}
	return picked
}

// Shares counts the losses that would take two machines together: 0 in different zones, and 3 for one machine.
func Shares(a, b Place) (n int) {
	for scope := range scopes {
		if lossAround(a, scope).Takes(b) {
			n++
		}
	}
	return n
}

// Nearest is the most that a machine shares with any of the others.
func Nearest(at Place, others []Place) (n int) {
	for _, other := range others {
		n = max(n, Shares(at, other))
	}
	return n
}

// Rank is how badly a machine would do as the keeper for a member: lower is better. The further it is
// from that member, the more it covers. The further from the others, the less its own loss can stall.
func Rank(keeper, of Place, members []Place) int {
	return Shares(keeper, of)*(int(scopes)+1) + Nearest(keeper, members)
}
