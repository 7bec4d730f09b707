package agent

import (
	"net/http"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/reporting"
	"requorum/internal/wire/rpc"
)

const (
	// silentAfter is how long a member may say nothing and still be reported as serving.
	silentAfter = 3 * api.FollowEvery
	// stuckAfter is how long a glance may take before the volume is reported as Unchecked.
	stuckAfter = 3 * time.Second
)

// report keeps one operator up to date, over a line that also carries their calls to each other.
func (a *agent) report(i int, links *http.Client, calls http.Handler) {
	sender := reporting.Sender{Links: links, Client: a.reports, Operator: a.ReportTo[i], Calls: calls, Due: a.reporters[i], Hints: a.hints, Room: a.gauges.read, Answered: a.words.SetClock}
	// ReportTo may be other ways to the same operators.
	known := a.ReportTo
	if len(a.Operators) == len(known) {
		known = a.Operators
	}
	sender.Opened = func(line *rpc.Line) func() {
		a.operators.Meet(known[i], line.Peer())
		return a.lines.Keep(known[i], line)
	}
	sender.Strain = a.gauges.strain.read
	sender.Sick = func(sick bool) { a.hearOfPlace(i, sick) }
	sender.Run(a.life)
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
		Volume: s.id, UID: id.UID, Member: id.Member, Carried: id.Carried, Lineage: id.Lineage, Running: s.running(),
		Sealed: s.view.manifest.Sealed(), Floor: a.floors.member(id), Tenure: s.wills.Tenure(),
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
		h.Lagging, h.Barred = p.state.Lagging, p.state.Corrupt || p.state.Barred
		a.describeProgram(p, &h)
		h.Frozen, h.Busy = p.frozen || p.state.Frozen, p.effort.Busy(time.Now())
		if time.Since(p.heard) < silentAfter {
			h.Serving, h.Leads, h.NoSpace = p.state.Serving(id.Member) && !h.Frozen, p.state.Leader == id.Member, p.state.NoSpace
			h.Tight, h.Bloated, h.LeaseBound = p.state.Tight, p.state.Bloated, p.state.LeaseBound
			h.CertificateEnds, h.Limits, h.Clients, h.ClientCA = p.state.CertificateEnds, p.state.Limits, p.state.Clients, p.state.ClientCA.Sum()
			h.Alarm, h.Stalled = p.state.Alarm, stalled(p.state.Mirrors)
			h.Starting, h.Overdue = h.Stalled && !p.state.Booted, message.JustOverdue(p.state.Mirrors)
			h.LongBoot = !p.state.Booted && time.Since(p.since) > detect.LongBoot
			h.OutOfMirror = message.OutOfMirror(p.state.Membership, p.state.Mirrors)
			p.archive.describe(&h, a.ArchiveEvery)
		}
	}
	h.ArchiveOff = a.ArchiveEvery <= 0 || a.BackupURL == ""
	h.Exited = s.crashes > 0 && (s.proc == nil || !s.proc.state.Booted)
	h.OutFrom, h.OutTo = s.service.latestBreak(h.Serving && !h.Alarm)
	h.Found = h.OutTo != 0 && s.service.found
	return h
}
