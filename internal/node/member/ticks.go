package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
)

// wakeUp asks a leader for a heartbeat now. It borrows a type that Raft drops when it comes from a peer.
const wakeUp = raftpb.MsgUnreachable

// ticks are Raft's clock.
type ticks struct {
	// every is a time.Duration, and stirred an api.Uptime.
	every, stirred atomic.Int64
	hurry          chan struct{}
	// due is the api.Uptime of the next tick, and back is when the process last seemed to have been away.
	due, back atomic.Int64
	// wakes times how late its timers are, which shows whether the process gets a core.
	wakes timedWaits
	// seen is used only by paceTicks.
	seen standing
}

// driveTicks must be called before the server starts.
func (n *node) driveTicks() {
	t, raft := &n.port.ticks, etcdhooks.Ticks(n.EtcdServer)
	t.hurry = make(chan struct{}, 1)
	t.every.Store(int64(detect.Calm{}.TickEvery()))
	go func() {
		for {
			pause := beat.Until(time.Duration(t.every.Load()))
			due := api.Now().Add(pause)
			t.due.Store(int64(due))
			select {
			case <-time.After(pause):
				t.wakes.endSince(due)
			case <-t.hurry:
			}
			if now := api.Now(); now.Sub(due) >= awayAfter {
				t.back.Store(int64(now))
			}
			select {
			case raft <- time.Now():
			default: // its loop waits for a disk or a mirror, and a leader is then as silent as it should be
			}
		}
	}()
}

// set reports whether that has ended a rest.
func (t *ticks) set(every time.Duration) (woke bool) {
	woke = t.every.Swap(int64(every)) > int64(every)
	if woke {
		t.now()
	}
	return woke
}

func (t *ticks) now() {
	select {
	case t.hurry <- struct{}{}:
	default:
	}
}

// stir keeps the member from resting for a while.
func (t *ticks) stir() {
	t.stirred.Store(int64(api.Now()))
	t.set(detect.Calm{}.TickEvery())
}

// paceTicks is given how long the member has not heard its leader or its majority.
func (m *member) paceTicks(quiet time.Duration) {
	t, now := &m.node.port.ticks, m.standing()
	if !now.equal(t.seen) {
		t.seen = now
		t.stir()
	}
	calm := detect.Calm{
		Quiet: quiet, Stirred: api.Now().Sub(api.Uptime(t.stirred.Load())),
		Leaderless: now.leader == 0, Joiners: len(now.membership.Voters()) < len(now.membership),
	}
	if t.set(calm.TickEvery()) {
		for range calm.MissedTicks() - 1 { // set has made one
			m.node.port.Tick()
		}
	}
}

// askAfter has any of those peers that is only resting heard at once.
func (m *member) askAfter(peers []fleet.MemberID) {
	self, leader, port := uint64(m.node.id()), m.node.Lead(), &m.node.port
	if len(peers) > 0 && leader == self {
		port.wake()
	} else if slices.Contains(peers, fleet.MemberID(leader)) && !port.frozen() {
		port.ticks.stir()
		m.node.links.Send([]*raftpb.Message{{Type: wakeUp.Enum(), From: &self, To: &leader, Term: new(m.node.Term())}})
	}
}

func (p *raftPort) wake() {
	p.ticks.stir()
	p.ticks.now()
}

// TransferLeadership ends a rest, since Raft drops proposals until it gives a transfer up.
func (p *raftPort) TransferLeadership(ctx context.Context, from, to uint64) {
	p.ticks.stir()
	p.Node.TransferLeadership(ctx, from, to)
}
