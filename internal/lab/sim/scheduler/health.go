package scheduler

import (
	"cmp"
	"context"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/wire/rpc"
)

const (
	pollEvery = 500 * time.Millisecond
	// A host that has not answered for lostAfter counts as dead machines with unreachable volumes.
	lostAfter = 3 * time.Second
)

// A hostView is the last word from a disk host.
type hostView struct {
	name, addr string
	polling    sync.Mutex // keeps its answers in order

	heard time.Time
	lost  bool
	state wire.HostState
}

type machineView struct {
	wire.Condition
	silentSince time.Time
}

// health is what the storage system knows. Callers see it only in a volume's status, and in a
// machine's readiness much later.
type health struct {
	machines map[fleet.MachineID]machineView
	downZone map[string]bool
}

func (s *scheduler) refresh(ctx context.Context, hosts []string) (rpc.None, error) {
	var polls sync.WaitGroup
	for _, name := range hosts {
		if h := s.hosts[name]; h != nil {
			polls.Go(func() { s.poll(ctx, h) })
		}
	}
	polls.Wait()
	return rpc.None{}, nil
}

func (s *scheduler) poll(ctx context.Context, h *hostView) {
	h.polling.Lock()
	defer h.polling.Unlock()
	s.mu.Lock()
	limits, asked := s.limits, s.version
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	state, err := wire.Poll.Call(ctx, s.client, h.addr, &limits)

	s.mu.Lock()
	wasLost, was := h.lost, h.state.Conditions
	if err == nil {
		s.counters.BytesCopied += copiedSince(h.state, state)
		h.heard, h.state = time.Now(), state
	}
	h.lost = time.Since(h.heard) >= lostAfter
	if h.lost != wasLost {
		slog.Info("a host's reach has changed", "host", h.name, "lost", h.lost, "error", err)
	}
	var gone []fleet.VolumeID
	if h.lost != wasLost || !reflect.DeepEqual(was, h.state.Conditions) {
		gone = s.markLost(state, asked)
		s.reassess()
	}
	s.mu.Unlock()
	for _, id := range gone {
		go func() { // as many as one host has volumes, sharing a few syncs
			if err := s.journal.saveVolume(id); err != nil {
				slog.Error("the loss of a volume was not recorded", "volume", id, "error", err)
			}
		}()
	}
}

// copiedSince is what a host has copied between two answers. One that restarts counts from zero.
func copiedSince(before, now wire.HostState) int64 {
	if now.Started != before.Started {
		return now.BytesCopied
	}
	return now.BytesCopied - before.BytesCopied
}

// markLost marks as Gone the volumes that a fault destroyed, unless they changed after the question.
func (s *scheduler) markLost(state wire.HostState, asked uint64) (gone []fleet.VolumeID) {
	for machine, c := range state.Conditions {
		for _, id := range c.Lost {
			if r := s.journal.volumes[id]; r != nil && string(r.Machine) == machine && r.Version <= asked {
				r.vanish()
				s.publish(r)
				gone = append(gone, id)
			}
		}
	}
	return gone
}

// reassess works out the condition of each machine, zone and volume.
func (s *scheduler) reassess() {
	s.health.downZone = map[string]bool{}
	for id, m := range s.machines {
		h, since := s.hosts[m.Host], time.Now()
		view := machineView{Condition: h.state.Conditions[string(id)]}
		if h.lost {
			view.Condition, since = wire.Condition{Dead: true, Unreachable: true}, h.heard
		}
		if view.Silent() {
			view.silentSince = cmp.Or(s.health.machines[id].silentSince, since)
		}
		s.health.machines[id] = view
		down, seen := s.health.downZone[m.Zone]
		s.health.downZone[m.Zone] = view.Dead && (down || !seen)
	}
	for _, r := range s.journal.volumes {
		if r.Status != s.statusOf(r) {
			s.publish(r)
		}
	}
}

func (s *scheduler) statusOf(r *record) scheduling.Status {
	switch home := s.hosts[r.Home]; {
	case r.Status == scheduling.Gone:
		return scheduling.Gone
	case home != nil && home.lost, s.health.machines[r.Machine].Unreachable, s.health.downZone[string(r.Zone)]:
		return scheduling.Unreachable
	case s.local() && s.health.machines[r.Machine].Silent():
		return scheduling.Unreachable
	}
	return scheduling.Available
}
