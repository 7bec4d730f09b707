// Package gate decides whether a member may answer a client (rules 8 and 11). It may only if it is
// a voter, holds a lease, and can prove that its cluster has a quorum.
package gate

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// patience is how long a call waits for a shut gate, which may be about to open.
	patience = time.Second
	// proofTimeout outlasts one election.
	proofTimeout = 3 * time.Second
)

// Why a gate does not answer.
var (
	errNotVoter = errors.New("this member is not a voter")
	errBarred   = errors.New("this member's keys differ from another's, or may")
	errNoLease  = errors.New("this member holds no lease")
	errNoLeader = errors.New("this member has no leader")
	errStarting = errors.New("this member has only just started")
	errNoQuorum = errors.New("this member can't prove that its cluster has a quorum")
)

// Raft is what the gate needs from etcd.
type Raft interface {
	// Voter and HasLeader are the member's own view. They never block.
	Voter() bool
	HasLeader() bool
	// Barrier proposes an entry, and returns when this member has applied it.
	Barrier(context.Context) error
	// InTerm reports whether all that this member has applied so far is known to be committed.
	InTerm() bool
	// ReadIndex returns when this member has applied all that its leader had committed.
	ReadIndex(context.Context) error
}

// Gate is one member's gate. It starts shut.
type Gate struct {
	raft      Raft
	notBefore api.Uptime
	lease     latest[api.Uptime]
	ruling    latest[fleet.Ruling]
	proof     proof
	changed   *notify.Notifier
}

// New returns a gate that stays shut until notBefore, whatever lease it is given.
func New(raft Raft, notBefore api.Uptime) *Gate {
	g := &Gate{raft: raft, notBefore: notBefore, changed: notify.NewNotifier()}
	g.proof.barrier, g.proof.advanced = raft.Barrier, notify.NewNotifier()
	time.AfterFunc(notBefore.Sub(api.Now()), g.Wake)
	return g
}

// Extend makes the lease last at least until then.
func (g *Gate) Extend(until api.Uptime) {
	g.lease.raise(until)
	g.Wake()
}

// Rule bars the gate or lifts the bar, unless it has had a later ruling.
func (g *Gate) Rule(ruling fleet.Ruling) {
	if ruling > g.Ruling() {
		g.ruling.raise(ruling)
		g.Wake()
	}
}

// Ruling is the latest that the gate has had.
func (g *Gate) Ruling() fleet.Ruling { return g.ruling.load() }

// LeaseLeft is how long the lease still runs. It is negative if there is none.
func (g *Gate) LeaseLeft() time.Duration { return g.lease.load().Sub(api.Now()) }

// Wake tells those who wait that the member's role, leader or lease may have changed.
func (g *Gate) Wake() { g.changed.Notify() }

// Changed is closed by the next Wake.
func (g *Gate) Changed() <-chan struct{} { return g.changed.Receive() }

// Shut returns why the gate is shut, or nil. An open gate still needs a proof for each answer.
func (g *Gate) Shut() error {
	switch {
	case g.Ruling().Bars():
		return errBarred
	case !g.raft.Voter():
		return errNotVoter
	case g.LeaseLeft() <= 0:
		return errNoLease
	case api.Now() < g.notBefore:
		return errStarting
	case !g.raft.HasLeader():
		return errNoLeader
	}
	return nil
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

// Enter admits a request that does not go through the log. When it returns nil, the member's
// database has every write that was acknowledged, in any generation, before the call.
func (g *Gate) Enter(ctx context.Context) error {
	if err := g.Await(ctx, patience); err != nil {
		return err
	}
	arrived := api.Now()
	if err := g.proof.recent(ctx, arrived); err != nil {
		return err
	}
	if g.proof.proposed.load() >= arrived {
		return nil // an entry proposed since then has done the work of a ReadIndex
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	if g.raft.ReadIndex(ctx) == nil {
		return nil
	}
	// The leader may have changed. A barrier is sent again until the next one takes it.
	return g.proof.since(ctx, arrived)
}

// push admits a message to the client that is not itself a proof, such as a watch's event.
func (g *Gate) push(ctx context.Context) error {
	if err := g.Await(ctx, patience); err != nil {
		return err
	}
	if err := g.proof.recent(ctx, api.Now()); err != nil {
		return err
	}
	return g.leave(ctx)
}

// leave is the last check before a reply. The process may have been paused since any earlier one,
// and an override may have overtaken it meanwhile.
func (g *Gate) leave(ctx context.Context) error {
	for {
		now := api.Now()
		if g.Ruling().Bars() {
			return errBarred
		}
		if g.lease.load() <= now {
			return errNoLease
		}
		if now.Sub(g.proof.proposed.load()) <= api.ProofLife {
			return nil
		}
		if err := g.proof.since(ctx, now); err != nil {
			return err
		}
	}
}

// latest is a time, or a count, that only moves forward.
type latest[T ~int64 | ~uint64] struct{ at atomic.Int64 }

func (l *latest[T]) load() T { return T(l.at.Load()) }

func (l *latest[T]) raise(to T) {
	for old := l.at.Load(); old < int64(to) && !l.at.CompareAndSwap(old, int64(to)); {
		old = l.at.Load()
	}
}
