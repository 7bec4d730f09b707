// Package livegate runs a member's gate: it holds each call and stream until package gate lets it through.
package livegate

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/core/standby"
	"requorum/internal/wire/api"
)

const (
	// Patience is how long a call waits for a gate that an election or a recovery may be about to open.
	Patience = gate.RoundTimeout
	// BriefWait is for a gate that is shut for reasons of this member's own. Its clients had better go elsewhere.
	BriefWait = time.Second
	// BarrierLife bounds the barriers in flight.
	BarrierLife = 3 * time.Second
)

// gated is what the gate needs from etcd.
type gated interface {
	// View never blocks, and can be asked before etcd boots.
	View() gate.View
	Terms() gate.Terms
	// CommitNothing proposes an entry, and returns when this member has applied it.
	CommitNothing(context.Context) error
	// Confirm does that only if a poll does not win.
	Confirm(context.Context) error
	// AwaitMatch returns when another voter has had the data that a reply was made from, or there is no other.
	AwaitMatch(ctx context.Context, reply any) error
}

// Gate runs a gate in a process: it holds the calls, and proposes the barriers.
type Gate struct {
	etcd    gated
	changed *notify.Notifier

	mu    sync.Mutex
	rules gate.Gate
	// waiting has the calls that wait, by the round that they need.
	waiting map[gate.Round]*waiters
	// launched is when the last barrier began. staggering is set while the next waits for its turn.
	launched   time.Time
	staggering bool
	// took is how long the last barrier took to succeed, or to be overdue.
	took  time.Duration
	speed roundSpeed
	// proved is when the latest round that has succeeded began. proving is set while Proved makes one.
	proved  api.Uptime
	proving bool
}

// New returns a gate that is shut.
func New(etcd gated) *Gate {
	return &Gate{etcd: etcd, changed: notify.NewNotifier(), waiting: map[gate.Round]*waiters{}}
}

// Grant takes a lease that was asked for at the given time, from one who knows that the generation has opened.
func (g *Gate) Grant(opened fleet.Generation, asked fleet.Uptime, length time.Duration) error {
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
func (g *Gate) Freeze() {
	defer g.Wake()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.rules.Freeze()
}

// Leased reports whether the member has a lease in its generation.
func (g *Gate) Leased() bool {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Leased(view)
}

// Opened reports whether the member has heard that its generation has opened.
func (g *Gate) Opened() bool {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Opened(view)
}

// MayVouch is as in package gate.
func (g *Gate) MayVouch() bool {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.MayVouch(view)
}

// LeaseLeft is how long the lease still runs. It is negative if there is none.
func (g *Gate) LeaseLeft() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.LeaseLeft(api.Now())
}

func (g *Gate) ChallengeDue(length time.Duration) bool {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.ChallengeDue(view, length)
}

// Wake tells those who wait that the member's role, leader or lease may have changed.
func (g *Gate) Wake() {
	g.changed.Notify()
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) > 0 { // their barrier may have gone to a leader that is no more
		g.rules.Abandon()
		g.release()
	}
}

// Announce tells those who follow the member's state that it has changed, and abandons no round.
func (g *Gate) Announce() { g.changed.Notify() }

// Changed is closed by the next Wake or Announce.
func (g *Gate) Changed() <-chan struct{} { return g.changed.Receive() }

// Shut returns why the gate is shut, or nil. An open gate still needs a round for each answer.
func (g *Gate) Shut() error {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Shut(view)
}

// Await waits up to limit for the gate to open, and returns why it is still shut.
func (g *Gate) Await(ctx context.Context, limit time.Duration) error {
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
func (g *Gate) hold(ctx context.Context, limit time.Duration) error {
	err := g.Await(ctx, BriefWait)
	if err == nil || errors.Is(err, gate.ErrNotVoter) || errors.Is(err, gate.ErrBarred) || errors.Is(err, standby.ErrReplaced) {
		return err
	}
	return g.Await(ctx, limit-BriefWait)
}

// beginWrite numbers a tenant's write, unless the gate takes none.
func (g *Gate) beginWrite() (gate.Round, error) {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.rules.Writes(view); err != nil {
		return 0, err
	}
	return g.rules.Begin(), nil
}

func (g *Gate) arrive() gate.Round {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Arrive()
}

// Enter admits a call that has just arrived, and does not go through the log.
func (g *Gate) Enter(ctx context.Context) error { return g.enter(ctx, g.arrive()) }

func (g *Gate) enter(ctx context.Context, need gate.Round) error {
	if err := g.hold(ctx, Patience); err != nil {
		return err
	}
	return g.pass(ctx, need)
}

// match comes before a reply's last check, since the gate may shut while it waits.
func (g *Gate) match(ctx context.Context, reply any, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := g.etcd.AwaitMatch(ctx, reply); err != nil {
		return cmp.Or(g.Shut(), err)
	}
	return nil
}

// Leave admits the reply to a call that has entered, or an event.
func (g *Gate) Leave(ctx context.Context) error { return g.pass(ctx, gate.AnyRound) }

func (g *Gate) pass(ctx context.Context, need gate.Round) error {
	for {
		if err := g.awaitRound(ctx, need); err != nil {
			return err
		}
		switch err := g.try(&need, g.etcd.Terms()); {
		case errors.Is(err, gate.ErrFrozen), errors.Is(err, gate.ErrUnopened):
			// The answer may leave if this member becomes the next generation.
			if err := g.hold(ctx, Patience); err != nil {
				return err
			}
		case !errors.Is(err, gate.ErrNoQuorum):
			return err
		}
	}
}

func (g *Gate) try(need *gate.Round, terms gate.Terms) error {
	view := g.etcd.View()
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rules.Pass(need, view, terms)
}
