package agent

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A member that is starting is dialled again after a fraction of its age, within these bounds. Its
// control port opens well before etcd has booted, so the wait is not on the way to a write.
const (
	minRedial, maxRedial = 5 * time.Millisecond, 500 * time.Millisecond
	redialFraction       = 8
)

// follow keeps up with a member's state until it ends.
func (a *agent) follow(ctx context.Context, s *slot, p *process) {
	for warned := false; ; {
		if err := a.followOnce(ctx, s, p); rpc.BadCertificate(err) && !warned {
			slog.Error("the agent and its member refuse each other's certificates", "volume", s.id, "err", err)
			warned = true
		}
		if !sleep(ctx, min(max(time.Since(p.since)/redialFraction, minRedial), maxRedial)) {
			return
		}
	}
}

func (a *agent) followOnce(ctx context.Context, s *slot, p *process) error {
	stream, err := api.FollowMember.Open(ctx, a.members, p.Address.Control, p.Identity())
	if err != nil {
		return err
	}
	defer stream.Close()
	for states := json.NewDecoder(stream); ; {
		var line api.Followed
		if err := states.Decode(&line); err != nil {
			return err
		}
		a.hear(s, p, line.MemberState)
		a.pushLease(ctx, s, p)
		a.raiseLeaseBound(ctx, p, line.WantedBound)
		a.activities.hear(p, line)
	}
}

// nextState returns a channel that is closed when the member is next heard from. It needs agent.mu.
func (p *process) nextState() <-chan struct{} {
	if p.stateChanged == nil {
		p.stateChanged = make(chan struct{})
	}
	return p.stateChanged
}

// overdue is how long the member's next state has been due. It needs agent.mu.
func (p *process) overdue() time.Duration {
	// Less than this is the scheduling of any busy machine, and would only make reports longer.
	const noise = 50 * time.Millisecond
	if !p.state.Booted {
		return 0
	}
	return max(time.Since(p.heard)-api.FollowEvery, 0).Truncate(noise)
}

// lateness shows a member that is starved of CPU or paused, which it can't report itself.
func (p *process) lateness() time.Duration { return max(p.late, p.overdue()) }

func (a *agent) hear(s *slot, p *process, state message.MemberState) {
	state.Floor.Starts = p.Starts
	// A sealed member may have been carried by now, and a floor of one generation says nothing of another.
	if id := p.Identity(); a.seals.through(refOf(id)) < id.Generation() {
		a.floors.raise(id, state.Floor)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	before, old := a.hint(s), p.state
	p.late = p.overdue()
	p.state, p.heard = state, time.Now()
	if state.Booted && s.proc == p && s.watch != nil { // an operator may have changed them, and a restart must keep that
		s.watch.Limits, s.watch.ClientCA = state.Limits, state.ClientCA
	}
	if p.stateChanged != nil {
		close(p.stateChanged)
		p.stateChanged = nil
	}
	a.retell(p)
	a.passOnDoubts(p, old.Misses)
	if state.Booted {
		a.expectWord(p)
	}
	s.service.see(p.Identity().Member, old, state, p.heard.Add(-state.Age(api.Now())))
	after := a.hint(s)
	before.Clients = after.Clients // which can wait for the next regular report
	if before.Gist() != after.Gist() && !p.canWait(before, after) {
		a.announce()
	}
	if state.Laps != old.Laps {
		a.followLap(p)
	}
	if old.Leased && !state.Leased && !state.Frozen || old.Leased && !old.Membership.Equal(state.Membership) {
		a.leases.Soon(p.Identity()) // a grant also says which agents to share floors with
	}
	select {
	case <-p.booted:
	default:
		if state.Booted {
			close(p.booted)
		}
	}
}
