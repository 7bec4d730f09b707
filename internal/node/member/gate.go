package member

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/wire/api"
)

const (
	// patience is how long a call waits for a gate that an election or a recovery may be about to open.
	patience = gate.RoundTimeout
	// briefWait is for a gate that is shut for reasons of this member's own. Its clients had better go elsewhere.
	briefWait = time.Second
	// barrierLife bounds the barriers in flight.
	barrierLife = 3 * time.Second
)

// gated is what the gate needs from etcd.
type gated interface {
	// view never blocks, and can be asked before etcd boots.
	view() gate.View
	terms() gate.Terms
	// commitNothing proposes an entry, and returns when this member has applied it.
	commitNothing(context.Context) error
}

// liveGate runs a gate in a process: it holds the calls, and proposes the barriers.
type liveGate struct {
	etcd            gated
	changed, proved *notify.Notifier

	mu      sync.Mutex
	rules   gate.Gate
	waiting int
	// took is how long the last barrier took to succeed, or to be overdue.
	took time.Duration
}

func newGate(etcd gated) *liveGate {
	return &liveGate{etcd: etcd, changed: notify.NewNotifier(), proved: notify.NewNotifier()}
}

// Grant takes a lease that was asked for at the given time, from one who knows that the generation has opened.
func (g *liveGate) Grant(opened fleet.Generation, asked fleet.Uptime, length time.Duration) error {
	defer g.Wake()
	g.mu.Lock()
	defer g.mu.Unlock()
	err := g.rules.Grant(asked, length, api.Now())
	if err == nil {
		g.rules.Open(opened)
	}
	return err
}

// Freeze voids every round so far.
func (g *liveGate) Freeze() {
	defer g.Wake()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rules.Freeze()
}

// Leased reports whether the member has a lease in its generation.
func (g *liveGate) Leased() bool {
	view := g.etcd.view()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Leased(view)
}

// LeaseLeft is how long the lease still runs. It is negative if there is none.
func (g *liveGate) LeaseLeft() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.LeaseLeft(api.Now())
}

func (g *liveGate) challengeDue(length time.Duration) bool {
	view := g.etcd.view()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.ChallengeDue(view, length)
}

// Wake tells those who wait that the member's role, leader or lease may have changed.
func (g *liveGate) Wake() {
	g.changed.Notify()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting > 0 { // their barrier may have gone to a leader that is no more
		g.rules.Abandon()
		g.proved.Notify()
	}
}

// Changed is closed by the next Wake.
func (g *liveGate) Changed() <-chan struct{} { return g.changed.Receive() }

// Shut returns why the gate is shut, or nil. An open gate still needs a round for each answer.
func (g *liveGate) Shut() error {
	view := g.etcd.view()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Shut(view)
}

// Await waits up to limit for the gate to open, and returns why it is still shut.
func (g *liveGate) Await(ctx context.Context, limit time.Duration) error {
	if g.Shut() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		changed := g.Changed()
		if err := g.Shut(); err == nil || ctx.Err() != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// hold is Await for a client's call.
func (g *liveGate) hold(ctx context.Context, limit time.Duration) error {
	err := g.Await(ctx, briefWait)
	if err == nil || errors.Is(err, gate.ErrNotVoter) || errors.Is(err, gate.ErrBarred) {
		return err
	}
	return g.Await(ctx, limit-briefWait)
}

// beginWrite numbers a tenant's write, unless the gate takes none.
func (g *liveGate) beginWrite() (gate.Round, error) {
	view := g.etcd.view()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.rules.Writes(view); err != nil {
		return 0, err
	}
	return g.rules.Begin(), nil
}

func (g *liveGate) arrive() gate.Round {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Arrive()
}

// Enter admits a call that has just arrived, and does not go through the log.
func (g *liveGate) Enter(ctx context.Context) error { return g.enter(ctx, g.arrive()) }

func (g *liveGate) enter(ctx context.Context, need gate.Round) error {
	if err := g.hold(ctx, patience); err != nil {
		return err
	}
	return g.pass(ctx, need)
}

// Leave admits the reply to a call that has entered, or an event.
func (g *liveGate) Leave(ctx context.Context) error { return g.pass(ctx, gate.AnyRound) }

func (g *liveGate) pass(ctx context.Context, need gate.Round) error {
	for {
		if err := g.awaitRound(ctx, need); err != nil {
			return err
		}
		switch err := g.try(&need, g.etcd.terms()); {
		case errors.Is(err, gate.ErrFrozen), errors.Is(err, gate.ErrUnopened):
			// The answer may leave if this member becomes the next generation.
			if err := g.hold(ctx, patience); err != nil {
				return err
			}
		case !errors.Is(err, gate.ErrNoQuorum):
			return err
		}
	}
}

func (g *liveGate) try(need *gate.Round, terms gate.Terms) error {
	view := g.etcd.view()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Pass(need, view, terms)
}

// awaitRound returns nil once that round, or a later one, has succeeded.
func (g *liveGate) awaitRound(ctx context.Context, need gate.Round) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.rules.Ask(need) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, gate.RoundTimeout)
	defer cancel()
	g.waiting++
	defer func() {
		g.waiting--
		if g.waiting == 0 {
			g.rules.Abandon()
		}
	}()
	for !g.rules.Ask(need) {
		if ctx.Err() != nil {
			return gate.ErrNoQuorum
		}
		g.launch(0)
		proved := g.proved.Receive()
		g.mu.Unlock()
		select {
		case <-proved:
		case <-ctx.Done():
		}
		g.mu.Lock()
	}
	return nil
}

// launch proposes a barrier if the gate wants one. The caller holds the lock.
func (g *liveGate) launch(overdue gate.Round) {
	round, begun := g.rules.Barrier(overdue)
	if !begun {
		return
	}
	began := time.Now()
	retry := time.AfterFunc(gate.RetryAfter(g.took), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.took = time.Since(began)
		g.launch(round)
	})
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), barrierLife)
		defer cancel()
		if g.etcd.commitNothing(ctx) != nil {
			return
		}
		if terms := g.applied(round); terms.Committed() {
			retry.Stop()
			g.mu.Lock()
			defer g.mu.Unlock()
			g.took = time.Since(began)
		}
	}()
}

// applied notes that a round's entry has been applied, and returns the terms that it was judged by.
func (g *liveGate) applied(round gate.Round) gate.Terms {
	terms := g.etcd.terms()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rules.Applied(round, terms)
	if g.waiting > 0 {
		g.proved.Notify()
	}
	return terms
}
