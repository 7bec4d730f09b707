package agent

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	reportTimeout = 2 * time.Second
	// silentAfter is how long a member may say nothing and still be reported as serving.
	silentAfter = 3 * api.FollowEvery
	// stuckAfter is how long a glance may take before the volume is reported as Unchecked.
	stuckAfter = 3 * time.Second
)

type hints map[fleet.VolumeID]api.VolumeHint

// report keeps one operator up to date. Each report is the difference between the newest state and
// the last one acknowledged, so a slow operator never faces a backlog.
func (a *agent) report(addr string, due signal) {
	var known hints
	var echo int64
	for failing := false; due.wait(a.life); {
		now := a.hints()
		report := api.Changes(known, now)
		report.Echo = echo
		ctx, cancel := context.WithTimeout(a.life, reportTimeout)
		ack, err := api.SendReport.Call(ctx, a.operators.client, addr, report)
		cancel()
		if err != nil && !failing && a.life.Err() == nil {
			slog.Warn("can't report", "operator", addr, "err", err)
		}
		known, echo, failing = now, ack.Stamp, err != nil
		if failing || ack.WantFull {
			known = nil
		}
		if ack.WantFull && !report.Full || report.Echo == 0 && echo != 0 {
			due.raise() // the operator can't use, or can't date, what it has just been sent
		}
	}
}

// hints describes every volume from memory alone.
func (a *agent) hints() hints {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := make(hints, len(a.slots))
	for id, s := range a.slots {
		if s.view.mounted() || s.proc != nil || s.stuck() {
			all[id] = a.hint(s)
		}
	}
	return all
}

func (s *slot) stuck() bool { return !s.glancing.IsZero() && time.Since(s.glancing) > stuckAfter }

// hint needs agent.mu.
func (a *agent) hint(s *slot) api.VolumeHint {
	id := s.identity()
	h := api.VolumeHint{
		Volume: s.id, UID: id.UID, Member: id.Member, Running: s.running(),
		Sealed: s.view.manifest.Sealed(), Floor: a.floors.member(id),
	}
	switch {
	case s.stuck():
		h.Fault = fleet.Unchecked
	case s.view.unreadable != nil:
		h.Fault = s.view.unreadable.Reason
	case s.fault != nil:
		h.Fault = s.fault.refusal.Reason
	}
	if p := s.proc; p != nil {
		h.Bytes, h.Latency = p.state.Bytes, max(p.state.Latency, p.lateness())
		h.Lagging, h.Tuning = p.state.Lagging, p.Tuning
		if time.Since(p.heard) < silentAfter {
			h.Serving, h.Leads, h.NoSpace = p.state.Serving(id.Member), p.state.Leader == id.Member, p.state.NoSpace
		}
	}
	return h
}

// sameNews reports whether two hints differ only in what can wait for the next beat.
func sameNews(a, b api.VolumeHint) bool {
	a.Floor, a.Bytes, a.Latency = b.Floor, b.Bytes, b.Latency
	return a == b
}
