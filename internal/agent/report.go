package agent

import (
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/reporting"
)

const (
	// silentAfter is how long a member may say nothing and still be reported as serving.
	silentAfter = 3 * api.FollowEvery
	// stuckAfter is how long a glance may take before the volume is reported as Unchecked.
	stuckAfter = 3 * time.Second
)

// report keeps one operator up to date.
func (a *agent) report(addr string, due signal) {
	(&reporting.Sender{Client: a.reports, Operator: addr, Due: due, Hints: a.hints}).Run(a.life)
}

// hints describes every volume from memory alone.
func (a *agent) hints() reporting.Hints {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := make(reporting.Hints, len(a.slots))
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
		h.Lagging, h.Barred, h.Tuning = p.state.Lagging, p.state.Ruling.Bars(), p.Tuning
		if time.Since(p.heard) < silentAfter {
			h.Serving, h.Leads, h.NoSpace = p.state.Serving(id.Member), p.state.Leader == id.Member, p.state.NoSpace
		}
	}
	return h
}
