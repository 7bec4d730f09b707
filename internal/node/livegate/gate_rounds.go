package livegate

import (
	"context"
	"time"

	"requorum/internal/core/gate"
	"requorum/internal/wire/api"
)

// waiters are the calls that need the same round. A round wakes no others.
type waiters struct {
	count  int
	proved chan struct{}
}

// awaitRound returns nil once that round, or a later one, has succeeded.
func (g *Gate) awaitRound(ctx context.Context, need gate.Round) error {
	w := g.join(need)
	if w == nil {
		return nil
	}
	timeout := time.NewTimer(gate.RoundTimeout)
	defer timeout.Stop()
	select {
	case <-w.proved:
		return nil
	case <-timeout.C:
	case <-ctx.Done():
	}
	return g.giveUp(need, w)
}

// join returns nil if there is nothing to wait for.
func (g *Gate) join(need gate.Round) *waiters {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.rules.Ask(need) {
		return nil
	}
	w := g.waiting[need]
	if w == nil {
		w = &waiters{proved: make(chan struct{})}
		g.waiting[need] = w
		g.launch()
	}
	w.count++
	return w
}

func (g *Gate) giveUp(need gate.Round, w *waiters) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting[need] != w {
		return nil // it has just succeeded
	}
	w.count--
	if w.count == 0 {
		delete(g.waiting, need)
	}
	if len(g.waiting) == 0 {
		g.rules.Abandon()
	}
	return gate.ErrNoQuorum
}

// release wakes the calls whose round has succeeded, and sees that the others get one. It needs mu.
func (g *Gate) release() {
	for need, w := range g.waiting {
		if g.rules.Ask(need) {
			close(w.proved)
			delete(g.waiting, need)
		}
	}
	if len(g.waiting) == 0 {
		g.rules.Abandon()
		return
	}
	g.launch()
}

// launch begins a barrier if the gate wants one: at once if none is under way, and otherwise in its turn. It needs mu.
func (g *Gate) launch() {
	round, begun := g.rules.Barrier(0)
	wait := gate.Stagger(g.took) - time.Since(g.launched)
	if !begun && wait <= 0 {
		round, begun = g.rules.Overlap()
	}
	if begun {
		g.prove(round, g.etcd.Confirm)
	} else if wait > 0 && !g.staggering {
		g.staggering = true
		time.AfterFunc(wait, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.staggering = false
			g.launch()
		})
	}
}

// prove makes a barrier that has begun, and replaces it by a commit if it is overdue. It needs mu.
func (g *Gate) prove(round gate.Round, by func(context.Context) error) {
	began, uptime := time.Now(), api.Now()
	g.launched = began
	retry := time.AfterFunc(gate.RetryAfter(g.took), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.took = time.Since(began)
		next, begun := g.rules.Barrier(round)
		if begun {
			g.prove(next, g.etcd.CommitNothing)
		}
	})
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), BarrierLife)
		defer cancel()
		if by(ctx) != nil {
			return
		}
		if terms := g.applied(round, uptime); terms.Committed() {
			retry.Stop()
			g.mu.Lock()
			defer g.mu.Unlock()
			g.took = time.Since(began)
			g.speed.note(began, time.Now())
		}
	}()
}

// roundSpeed tells rounds that are always slow, as on a long link, from those that one pause or outage held up.
type roundSpeed struct {
	// firstSlow is when the first slow barrier since the last quick one ended, or zero.
	firstSlow time.Time
	// slow is set if one that began after that was slow too.
	slow bool
}

func (p *roundSpeed) note(began, ended time.Time) {
	switch {
	case ended.Sub(began) < SlowRound:
		*p = roundSpeed{}
	case p.firstSlow.IsZero():
		p.firstSlow = ended
	case !began.Before(p.firstSlow):
		p.slow = true
	}
}

// Slow reports whether TryRound would probably wait in vain.
func (g *Gate) Slow() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.speed.slow
}

// applied notes that a round's entry has been applied, and returns the terms that it was judged by.
func (g *Gate) applied(round gate.Round, began api.Uptime) gate.Terms {
	terms := g.etcd.Terms()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rules.Applied(round, terms)
	if terms.Committed() {
		g.proved = max(g.proved, began)
	}
	g.release()
	return terms
}

// Proved returns the latest time at which it is known that this member's leader had no successor. If that is old, a round follows.
func (g *Gate) Proved() api.Uptime {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.proving && api.Now().Sub(g.proved) > SlowRound {
		g.proving = true
		go func() {
			g.TryRound(context.Background())
			g.mu.Lock()
			defer g.mu.Unlock()
			g.proving = false
		}()
	}
	return g.proved
}

// TryRound waits for a new round, but for no longer than SlowRound.
func (g *Gate) TryRound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, SlowRound)
	defer cancel()
	_ = g.awaitRound(ctx, g.arrive()) // Proved has the result
}
