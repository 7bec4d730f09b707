package gateway

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// Clients are brought back to a better placed member once it has been ready for returnAfter. If it has been slow,
// they may be why, so it must then have been well for returnAfterSlow.
const returnAfter, returnAfterSlow = 5 * time.Second, 5 * time.Minute

// Past crowd connections, a cluster's new clients are spread over all its members that are equally well placed.
// One member would otherwise make all of their handshakes and send all of their events, while the others were idle.
const crowd = 32

// rank is how well a member is placed for this gateway's clients. The lowest is the best.
type rank int

const (
	// inOwnZone is near, and lives as long as the clients' zone does.
	inOwnZone rank = iota
	// elsewhere keeps its clients through a recovery.
	elsewhere
	// withMajority is in a zone that has most of the members.
	withMajority
)

// ranked returns a route's members, each with its rank.
func (g *gateway) ranked(route orchestrator.Route) map[fleet.Address]rank {
	ranks := make(map[fleet.Address]rank, len(route.Members))
	for i, address := range route.Members {
		ranks[address] = elsewhere
		if len(route.Zones) == len(route.Members) && !g.Passive {
			ranks[address] = rankOf(route.Zones[i], g.Zone, route.Zones)
		}
	}
	return ranks
}

func rankOf(zone, own fleet.Zone, all []fleet.Zone) rank {
	beside := 0
	for _, other := range all {
		if other == zone {
			beside++
		}
	}
	switch {
	case zone == own && own != "":
		return inOwnZone
	case beside >= fleet.Majority(len(all)):
		return withMajority
	}
	return elsewhere
}

// best returns the best placed of the members that are ready, or failing that of those that are slow or just back.
// Unless the cluster has a crowd, equals are told apart: first the heir of its will, which would answer first after a recovery, then
// the leader, where a read takes a round trip less, and then the likeliest heir.
// It reports whether some member has yet to say anything. It needs mu.
func (p *pool) best() (best []fleet.Address, unheard bool) {
	var bar []int
	few, heirFirst := p.clients <= crowd, p.prefersHeir()
	for address, b := range p.backends {
		unheard = unheard || b.readiness == 0 && !b.missed
		if b.missed || !b.ready(p.now) && !b.slow(p.now) {
			continue
		}
		cost := []int{costOf(!b.trusted(p.now)), int(b.rank), costOf(!b.heir && heirFirst), costOf(!b.leads && few), 0}
		if heirFirst && b.rank != withMajority {
			cost[len(cost)-1] = address.HeirOrder()
		}
		if bar == nil || slices.Compare(cost, bar) < 0 {
			best, bar = nil, cost
		}
		if slices.Equal(cost, bar) {
			best = append(best, address)
		}
	}
	return best, unheard
}

// prefersHeir reports whether the cluster has no crowd, and would lose its quorum with one zone. It needs mu.
func (p *pool) prefersHeir() bool {
	for _, b := range p.backends {
		if b.rank == withMajority {
			return p.clients <= crowd
		}
	}
	return false
}

func costOf(drawback bool) int {
	if drawback {
		return 1
	}
	return 0
}

// settled is true of a member that has been well for long enough to be given other members' clients for no fault of theirs.
func (w word) settled(now time.Duration) bool {
	return w.trusted(now) && now-w.since >= returnAfter && (w.steady == 0 || now-w.steady >= returnAfterSlow)
}

// bringBack invites the clients of each member to dial again, if another is better placed, or as well placed and the heir. Otherwise
// every restart of a member would send its clients away for good. No call is cut short for that. It needs mu.
func (p *pool) bringBack() {
	isBetter := func(to, b *backend) bool {
		return to.settled(p.now) && (to.rank < b.rank || to.rank == b.rank && to.heir && !b.heir && p.prefersHeir())
	}
	for address, b := range p.backends {
		if !b.uninvited || !b.ready(p.now) || p.now-b.lastGiven < returnAfter {
			continue
		}
		for _, to := range p.backends {
			if b.uninvited && isBetter(to, b) {
				b.uninvited = false
				go p.ask(api.InviteToRedial, address, b.clients())
			}
		}
	}
}

// ask passes a request about some clients to their member. Nothing rests on its answer.
func (p *pool) ask(call rpc.Method[api.RedialRequest, rpc.None], of fleet.Address, clients api.RedialRequest) {
	ctx, cancel := context.WithTimeout(p.life, finishWait)
	defer cancel()
	_, _ = call.Call(ctx, p.client, of.Control, clients)
}
