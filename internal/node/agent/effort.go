package agent

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/node/limits"
	"requorum/internal/wire/api"
)

// expectWord has a member that was just heard looked at if its next word is overdue. It needs agent.mu.
func (a *agent) expectWord(p *process) {
	if p.unheard == nil {
		p.unheard = time.AfterFunc(time.Hour, func() { a.glimpse(p) })
	}
	p.unheard.Reset(api.FollowEvery + detect.GlimpseEvery)
}

// glimpse asks the kernel whether a silent member is at work, and does so again until the member is heard, has ended, or can no longer count as busy.
func (a *agent) glimpse(p *process) {
	seen := limits.Host.Glimpse(p.pid)
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	select {
	case <-p.ended:
		return
	default:
	}
	if now.Sub(p.heard) < api.FollowEvery {
		return
	}
	was := p.effort.Busy(now)
	p.effort.See(seen, p.heard, now)
	if p.effort.Busy(now) != was {
		a.announce()
	}
	if now.Sub(p.heard) < detect.BusyLimit {
		p.unheard.Reset(detect.GlimpseEvery)
	}
}
