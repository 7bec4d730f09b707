package traffic

import (
	"context"
	"slices"
	"time"

	"requorum/internal/lab/drill/history"
)

const (
	// chaseEvery is the time between the extra probes that find where an outage ends.
	chaseEvery = 25 * time.Millisecond
	// strikeEvery is the time between them while a fault is being injected and the cluster still
	// answers. They need only meet the outage, and more of them would load the whole fleet.
	strikeEvery = 4 * chaseEvery
)

// chase is what decides on extra probes.
type chase struct {
	// injecting counts the faults that are under way, and injected is when the last one was complete.
	injecting int
	injected  time.Duration
}

// next says whether an extra probe is due, and whether the cluster has answered since the fault.
func (c chase) next(probes []*history.Op, now time.Duration) (due, over bool) {
	waiting := false
	for _, p := range slices.Backward(probes) {
		switch {
		case c.injecting == 0 && p.Start < c.injected:
			return true, false
		case p.Answered && c.injecting == 0:
			return false, true
		case p.Answered:
			return waiting || now-p.Start >= strikeEvery-chaseEvery/2, false
		}
		waiting = true
	}
	return true, false
}

// Strike says that a fault is about to be injected, and done that it has been. From then until the
// cluster answers again, it gets extra probes.
func (t *Tenant) Strike() (done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.chase.injecting++
	select {
	case t.struck <- struct{}{}:
	default:
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.chase = chase{t.chase.injecting - 1, time.Since(t.epoch)}
	}
}

// StrikeAll is Strike for many.
func StrikeAll(tenants []*Tenant) (done func()) {
	var each []func()
	for _, t := range tenants {
		each = append(each, t.Strike())
	}
	return func() {
		for _, done := range each {
			done()
		}
	}
}

// keepChasing calls probe for each extra probe. It starts phase after a fault, so that a fleet's don't arrive together.
func (t *Tenant) keepChasing(ctx context.Context, phase time.Duration, probe func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.struck:
		}
		for wait := phase; sleep(ctx, wait); wait = chaseEvery {
			t.mu.Lock()
			due, over := t.chase.next(t.probes, time.Since(t.epoch))
			t.mu.Unlock()
			if over {
				break
			}
			if due {
				probe()
			}
		}
	}
}
