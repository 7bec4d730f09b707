package gateway

import (
	"slices"
	"time"

	"requorum/internal/wire/api"
)

// A gateway learns of the operators' verdict on a machine, rack or zone from the members that survive it.

// A gateway with no tick for stalledAfter may have stalled with its whole zone. It would then read that
// zone's verdict as it wakes, so it leaves the members there their clients for one more beat.
const stalledAfter = 3 * tick

func (p *pool) hearNews(b *backend, news api.News) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b.leads, b.heir = news.Leads, news.Heir
	b.unanswered.heard()
	p.noteLateWord(b)
	b.retries = news.Retries
	p.hear(b, news.Readiness)
	changed := !slices.Equal(b.down, news.Down)
	b.down = news.Down
	if changed {
		p.heedVerdicts()
		p.judge()
	}
}

// heedVerdicts takes each member that a living one calls dead to have been silent for long enough. It needs mu.
func (p *pool) heedVerdicts() {
	if !p.ticked.IsZero() && time.Since(p.ticked) >= stalledAfter {
		p.waryUntil = p.now + api.ReadinessEvery
	}
	for address, b := range p.backends {
		if b.rank == inOwnZone && !b.condemned && p.now < p.waryUntil {
			continue
		}
		b.condemned = false
		for _, witness := range p.backends {
			b.condemned = b.condemned || witness.alive(p.now) && slices.Contains(witness.down, address.Peer)
		}
		if b.condemned {
			b.takeForSilent(p.now)
		}
	}
}

// takeForSilent lasts until the member's next word.
func (b *backend) takeForSilent(now time.Duration) {
	b.heard = min(b.heard, now-silentAfter)
	b.answered = b.heard
	b.answering.Store(false)
}
