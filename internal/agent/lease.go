package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"requorum/internal/api"
	"requorum/internal/rpc"
)

const (
	renewalsPerLease = 6
	// unleasedEvery is how often to ask while a running member has no lease, or no operator answers.
	unleasedEvery = 500 * time.Millisecond
	pushTimeout   = time.Second
)

// keepLeases renews the machine's lease until the agent stops.
func (a *agent) keepLeases() {
	for failing := false; ; {
		next, err := a.renew(a.life, "")
		if err != nil && !failing && a.life.Err() == nil {
			slog.Warn("can't renew the lease", "err", err)
		}
		failing = err != nil
		select {
		case <-time.After(next):
		case <-a.renewSoon:
		case <-a.life.Done():
			return
		}
	}
}

func (a *agent) renewNow(ctx context.Context, _ rpc.None) (rpc.None, error) {
	_, err := a.renew(ctx, rpc.Caller(ctx).Name)
	return rpc.None{}, err
}

// renew asks for one lease for all running members (rule 11), and says when to ask again. It
// returns when the members that had none have it; a paused one can't hold up the others.
func (a *agent) renew(ctx context.Context, operator string) (next time.Duration, _ error) {
	var req api.LeaseRequest
	a.locked(func() {
		for _, s := range a.slots {
			if s.watch != nil {
				req.Members = append(req.Members, s.watch.Identity)
			}
		}
	})
	if len(req.Members) == 0 {
		return unleasedEvery, nil
	}
	asked := api.Now()
	grant, err := ask(ctx, a.operators, operator, api.RenewLease, req)
	if err != nil {
		return unleasedEvery, err
	}
	next = max(grant.Duration/renewalsPerLease-api.Now().Sub(asked), beat)
	var opening sync.WaitGroup
	defer opening.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range req.Members {
		s := a.slots[id.Volume]
		if s == nil || !slices.Contains(grant.Covers, id) {
			next = min(next, unleasedEvery)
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
	return next, nil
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
