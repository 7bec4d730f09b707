package agent

import (
	"context"
	"sync"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/rpc"
)

const pushTimeout = time.Second

// watched returns the members that run, or are about to be restarted.
func (a *agent) watched() []fleet.Identity { return a.watchedIf(func(*slot) bool { return true }) }

func (a *agent) watchedIf(keep func(*slot) bool) (members []fleet.Identity) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		if s.watch != nil && keep(s) {
			members = append(members, s.watch.Identity)
		}
	}
	return members
}

func (a *agent) renewNow(ctx context.Context, _ rpc.None) (rpc.None, error) {
	unleased := a.watchedIf(func(s *slot) bool { return s.proc == nil || !s.proc.state.Leased })
	return rpc.None{}, a.leases.Now(ctx, rpc.Caller(ctx).Name, unleased)
}

// takeGrant returns when the members that had no lease have it; a paused one can't hold up the others.
func (a *agent) takeGrant(asked api.Uptime, grant api.LeaseGrant) {
	var opening sync.WaitGroup
	defer opening.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range grant.Covers {
		s := a.slots[id.Volume]
		if s == nil || s.watch == nil || s.watch.Identity != id {
			continue
		}
		a.floors.opened(id, grant.Agents[id.UID])
		if until := asked.Add(grant.Duration); s.lease.Identity != id || s.lease.Until < until {
			s.lease = api.Lease{Identity: id, Until: until, Duration: grant.Duration, Ruling: grant.Rulings[id.Volume]}
		}
		if p := s.proc; p != nil && (p.state.Leased || time.Since(p.heard) > silentAfter && !p.heard.IsZero()) {
			go a.pushLease(a.life, s, p)
		} else if p != nil {
			opening.Go(func() { a.pushLease(a.life, s, p) })
		}
	}
}

// pushLease hands a member its newest lease, unless it has it. A push that fails is made again
// when the member is next heard from.
func (a *agent) pushLease(ctx context.Context, s *slot, p *process) {
	var lease api.Lease
	var pushed api.Uptime
	if a.locked(func() { lease, pushed = s.lease, p.pushed }); lease.Identity != p.Identity || lease.Until <= pushed {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	if _, err := api.PushLease.Call(ctx, a.members, p.Address.Control, lease); err == nil {
		a.locked(func() { p.pushed = max(p.pushed, lease.Until) })
	}
}
