package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/leasing"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const pushTimeout = time.Second

// A member is handed the machine's lease when that has gained this share of its length.
const pushesPerLease = 12

// watched returns the members that run, or are about to be restarted.
func (a *agent) watched() (members []fleet.Identity) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		if s.watch != nil {
			members = append(members, s.watch.Identity)
		}
	}
	return members
}

// beginLease starts with no time on it. The wardens on the agent's disk are only whom to borrow from.
func (a *agent) beginLease() {
	if err := a.wardens.load(filepath.Join(a.Machine.State(), "wardens.json"), a.machine); err != nil {
		slog.Warn("the agent does not know the wardens until an operator names them", "err", err)
	}
	if err := a.policy.load(filepath.Join(a.Machine.State(), "policy.json"), a.machine); err != nil {
		slog.Warn("the agent has no copy of the fleet's policy until an operator gives it one", "err", err)
	}
	a.lease = leasing.NewLease(a.machine, a.wardens.value)
	a.leases = leasing.NewKeeper(a.operators, a.lease, a.watched, a.takeGrant)
	a.leases.Copies, a.leases.Sooner = a.copyVersions, rand.Float64()
}

func (a *agent) saveWardens() error {
	set := a.lease.List().Set
	a.wardens.mu.Lock()
	if !slices.Equal(set.Wardens, a.wardens.value.Wardens) {
		a.wardens.value, a.wardens.dirty = set, true
	}
	a.wardens.mu.Unlock()
	return a.wardens.save()
}

// openGate asks no operator, unless the machine's lease is nearly out or its list is behind.
func (a *agent) openGate(ctx context.Context, o api.Opening) (none rpc.None, _ error) {
	id := o.Identity
	if lease := a.lease.For(id); lease.Until.Sub(api.Now()) <= lease.Duration/pushesPerLease {
		return none, a.leases.Now(ctx, rpc.Caller(ctx).Name, []fleet.Identity{id})
	}
	a.noteOpened(o.Grant())
	return none, nil
}

func (a *agent) takeGrant(grant api.LeaseGrant) {
	a.revoke(grant.Revoked)
	a.locked(func() {
		for _, id := range grant.Unknown {
			if s := a.slots[id.Volume]; s != nil {
				s.unknown = id.UID
			}
		}
	})
	a.programs.granted.Store(grant.Rollout)
	a.programs.news.raise()
	a.noteOpened(grant)
	go func() { // a disk that hangs must hold up no lease
		a.learn(grant.Trust)
		if grant.Policy.FleetVersion > a.policy.fleetVersion() {
			slog.Info("the fleet's version has risen", "to", grant.Policy.FleetVersion)
		}
		if err := a.policy.keep(grant.Policy); err != nil {
			slog.Warn("can't keep a copy of the fleet's policy", "err", err)
		}
	}()
}

// noteOpened takes word that generations have opened, and returns when those members' gates have too.
func (a *agent) noteOpened(grant api.LeaseGrant) {
	a.keepCopies(grant)
	a.locked(func() {
		for _, id := range grant.Covers {
			if s := a.slots[id.Volume]; s != nil && s.watch != nil && s.watch.Identity == id {
				a.floors.opened(id, grant.Agents[id.UID])
				s.opened, s.unknown = id, ""
			}
		}
	})
	a.spreadLease(grant.Covers...)
}

// spreadLease hands the machine's lease to its members. It waits for those of the named that had none,
// unless they are paused.
func (a *agent) spreadLease(awaited ...fleet.Identity) {
	var opening sync.WaitGroup
	defer opening.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		p := s.proc
		if _, due := a.leaseDue(s, p); !due {
			continue
		}
		if p.leased() || !slices.Contains(awaited, p.Identity()) || time.Since(p.heard) > silentAfter && !p.heard.IsZero() {
			go a.pushLease(a.life, s, p)
		} else {
			opening.Go(func() { a.pushLease(a.life, s, p) })
		}
	}
}

// leaseDue returns a lease that the member should get. A push also tells it that its generation has opened,
// so it gets none until an operator, its volume or the member itself has said so. It needs agent.mu.
func (a *agent) leaseDue(s *slot, p *process) (api.Lease, bool) {
	if p == nil || s.watch == nil || s.watch.Identity != p.Identity() || s.unknown == s.watch.Identity.UID {
		return api.Lease{}, false
	}
	id := s.watch.Identity
	if s.opened != id && s.view.copy.of(id.UID).opened != id.Generation() && !p.leased() {
		return api.Lease{}, false
	}
	lease := a.lease.For(id)
	return lease, lease.Until != 0 && (p.pushed == 0 || lease.Until.Sub(p.pushed) >= lease.Duration/pushesPerLease)
}

// pushLease hands a member the lease, unless it has it. A push that fails is made again when the member is next heard from.
func (a *agent) pushLease(ctx context.Context, s *slot, p *process) {
	var lease api.Lease
	var due bool
	a.locked(func() { lease, due = a.leaseDue(s, p) })
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	if _, err := api.PushLease.Call(ctx, a.members, p.Address.Control, lease); err == nil {
		a.locked(func() {
			if p.Identity() == lease.Identity {
				p.pushed = max(p.pushed, lease.Until)
			}
		})
	}
}

// leased reports whether its gate needs no word from this agent. Time that is left on a lease from
// before a carry does not open it. It needs agent.mu.
func (p *process) leased() bool {
	return p.state.Leased && (p.pushed != 0 || p.Identity() == p.Config.Identity)
}
