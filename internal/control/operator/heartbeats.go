package operator

import (
	"context"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/beat"
)

// While nothing is amiss, heartbeats between operators carry no news and are a third of their CPU. They then come calmEvery.
const calmEvery, rousedFor = detect.Beat, detect.Timeout

// pace times the heartbeats.
type pace struct {
	mu     sync.Mutex
	roused time.Time
	// alarm is closed to end the calm waits that are under way.
	alarm chan struct{}
}

// rouse has heartbeats sent at once, and every heartbeatEvery for a while.
func (p *pace) rouse() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.alarm != nil {
		close(p.alarm)
	}
	p.roused, p.alarm = time.Now(), nil
}

// calm returns a channel that is closed when the calm ends, or nil if there is none.
func (p *pace) calm() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.alarm == nil && time.Since(p.roused) > rousedFor {
		p.alarm = make(chan struct{})
	}
	return p.alarm
}

// keep calls send for each heartbeat, until ctx ends.
func (p *pace) keep(ctx context.Context, send func(number int)) {
	for number := 0; ctx.Err() == nil; number++ {
		period, alarm := calmEvery, p.calm()
		if alarm == nil {
			period = heartbeatEvery
		}
		tick := time.After(beat.Until(period))
		send(number)
		select {
		case <-tick:
		case <-alarm:
		case <-ctx.Done():
		}
	}
}

// answer is when another operator last gave one, and when it was next asked, if it has been.
type answer struct{ at, askedAgain time.Time }

// unheard leaves out the time for which only the calm put the next question off.
func (a answer) unheard() time.Duration {
	unasked := time.Since(a.at)
	if !a.askedAgain.IsZero() {
		unasked = a.askedAgain.Sub(a.at)
	}
	return time.Since(a.at) - max(0, min(unasked, calmEvery)-heartbeatEvery)
}

func (p *peers) noteAsked(id fleet.OperatorID, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last, known := p.answered[id]; known && last.askedAgain.IsZero() {
		p.answered[id] = answer{last.at, at}
	}
}

// amiss reports whether this operator wants the others' word on anything.
func (p *peers) amiss() bool {
	return len(p.o.hints.judge.Missed(0)) > 0 || len(p.o.queues.summary()) > 0 || p.o.hints.judge.Verdict().Health != detect.Well || *p.unable.Load() != ""
}
