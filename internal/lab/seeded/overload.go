package seeded

import (
	"time"

	"requorum/internal/core/detect"
)

// An overloaded member is silent for seconds at a time, as a paused one is. But its agent sees that it is at work.

// starvation is what a member's agent has seen of it while it was starved.
type starvation struct {
	effort detect.Effort
	// starvedSince is zero unless it is starved now.
	starvedSince time.Duration
}

// starve keeps a member from running for so long.
func (p *process) starve(length time.Duration) {
	w, began, resume := p.w, p.w.now, p.w.pause(p.actor)
	p.starvedSince = began
	var glimpse func()
	glimpse = func() {
		if p.starvedSince == began && !p.dead {
			p.effort.See(detect.Glimpse{Runnable: true}, time.Time{}.Add(began), time.Time{}.Add(w.now))
			w.after(nil, detect.GlimpseEvery, glimpse)
		}
	}
	w.after(nil, detect.GlimpseEvery, glimpse)
	w.after(nil, length, func() {
		p.starvedSince = 0
		resume()
	})
}

// overdue is the lateness that its agent reports of a starved member.
func (p *process) overdue() time.Duration {
	if p.starvedSince == 0 {
		return 0
	}
	return p.w.now - p.starvedSince
}

func (p *process) busy() bool { return p.effort.Busy(time.Time{}.Add(p.w.now)) }
