package gateway

import (
	"math/rand/v2"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// A few clients that list many keys can keep one member busy while the others are idle. The gateway can't read their calls,
// but it sees how much each is sent. So it invites some of them to dial again, and gives those to the other members.

const (
	// Connections are weighed every weighEvery. One is heavy if it was sent heavyBytes since the last time, and a member
	// gives some up once it has sent busyBytes on those. That takes it about a fifth of a core.
	weighEvery, heavyBytes, busyBytes = time.Second, 2 << 20, 32 << 20
)

// weights is what a pool knows of how much one member sends. The pool's lock guards it.
type weights struct {
	// links has its connections by the addresses that they come from, as the member sees them.
	links map[string]*link
	// expected counts the invited clients that it is to get.
	expected int
}

// weigh has a connection weighed until forget is called.
func (p *pool) weigh(l *link) (forget func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.to.links == nil {
		l.to.links = map[string]*link{}
	}
	from := l.LocalAddr().String()
	l.to.links[from] = l
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(l.to.links, from)
	}
}

// takeHeavy counts the heavy connections since its last call. If the member was busy, it also returns those that were never invited.
func (w *weights) takeHeavy() (heavy int, movable []string) {
	var bytes int64
	for from, l := range w.links {
		if sent := l.sent.Swap(0); sent >= heavyBytes {
			heavy, bytes = heavy+1, bytes+sent
			if !l.invited {
				movable = append(movable, from)
			}
		}
	}
	if bytes < busyBytes {
		return heavy, nil
	}
	return heavy, movable
}

// spreadHeavy evens the heavy connections out among the members that are as well placed. No call is cut short for that.
// After an invitation it skips a turn, in which those clients are on their way. It needs mu.
func (p *pool) spreadHeavy() {
	if p.passive || p.now%weighEvery != 0 {
		return
	}
	heavy, movable := map[*backend]int{}, map[*backend][]string{}
	for _, b := range p.backends {
		heavy[b], movable[b] = b.takeHeavy()
		b.expected = 0
	}
	if p.now < p.spreadAfter {
		return
	}
	for address, b := range p.backends {
		var invited []string
		for _, from := range movable[b] {
			to := p.lightest(b.rank, heavy)
			if to == nil || heavy[to]+1 >= heavy[b] {
				break
			}
			heavy[b], heavy[to], to.expected = heavy[b]-1, heavy[to]+1, to.expected+1
			b.links[from].invited, invited = true, append(invited, from)
		}
		if len(invited) > 0 {
			p.spreadAfter = p.now + 2*weighEvery
			go p.ask(api.InviteToRedial, address, api.RedialRequest{From: invited})
		}
	}
}

// lightest returns the member of a rank that has the fewest heavy connections, of those that may be given more.
func (p *pool) lightest(of rank, heavy map[*backend]int) (found *backend) {
	for _, b := range p.backends {
		if b.rank == of && !b.missed && b.settled(p.now) && (found == nil || heavy[b] < heavy[found]) {
			found = b
		}
	}
	return found
}

// choose gives a new client to a member that expects one. Otherwise it draws two of the best, and takes the one with fewer clients.
// Always to take the very fewest would send a whole crowd to one member, since a client counts only once it is connected. It needs mu.
func (p *pool) choose(best []fleet.Address) fleet.Address {
	for address, b := range p.backends {
		if b.expected > 0 && !b.missed && b.settled(p.now) {
			b.expected--
			return address
		}
	}
	one, other := best[rand.IntN(len(best))], best[rand.IntN(len(best))]
	if len(p.backends[other].from) < len(p.backends[one].from) {
		return other
	}
	return one
}

// Each client that is moved costs another member a handshake, and a crowd's handshakes make that one slow in its turn. So a member
// that is only slow keeps a crowd until it has been so for perClient times their number, or for crowdPatience.
const perClient, crowdPatience = 10 * time.Millisecond, 5 * time.Second

// keepsCrowd needs the pool's lock. New clients avoid a slow member meanwhile.
func (b *backend) keepsCrowd(now time.Duration) bool {
	return len(b.from) > crowd && b.strained(now) && now-b.wasReady < min(time.Duration(len(b.from))*perClient, crowdPatience)
}
