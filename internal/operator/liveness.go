package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/rpc"
)

const (
	// sweepEvery is how often the machines are checked for overdue reports, and publishEvery how
	// often the planner's picture of them is renewed if none has changed.
	sweepEvery, publishEvery = 25 * time.Millisecond, 250 * time.Millisecond
	// publishRest is how many times as long as that took the next one waits, in a large fleet; newsRest if it has news.
	publishRest, newsRest = 100, 4
	// overdue is how long after a report the next is missed.
	overdue = 2 * api.ReportEvery
	// In a fleet of over largeFleet machines, agents leave out every other report if it would be empty.
	// A direct request then gets that much less time, so a machine is called silent as soon.
	largeFleet = 512
	// maxProbes bounds the direct requests under way, each of which may need a socket.
	maxProbes = 1024
	// insistEvery spaces the attempts of one probe, if they fail at once.
	insistEvery = 75 * time.Millisecond
	// reprobeEvery spaces the direct requests to a machine that stays silent, and reprobeApart those
	// to all of them. One that comes back says so itself.
	reprobeEvery, reprobeApart = 2 * time.Second, 20 * time.Millisecond
	// The longest gap between a live machine's reports counts for gapRemembered, up to maxAllowance.
	gapRemembered, maxAllowance = 5 * time.Second, 8 * time.Second
	// longestAnswer is the most that an operator which hears every machine late waits for one.
	longestAnswer = 2 * time.Second
	// startGrace is how long after its own start an operator calls no machine silent.
	startGrace = 3 * time.Second
	// gathering is how long after its start it may wait for agents that are still making contact.
	gathering = time.Minute
)

// patience is how long a direct request waits for its answer.
func (o *Operator) patience() time.Duration { return max(o.SuspectAfter-overdue, api.ReportEvery) }

func (h *hints) skipped() time.Duration {
	if h.large.Load() {
		return api.ReportEvery
	}
	return 0
}

func (h *hints) overdue() time.Duration { return overdue + h.skipped() }

// lastChance is what is left of SuspectAfter when a report is overdue.
func (h *hints) lastChance() time.Duration {
	return max(h.o.patience()-h.skipped(), api.ReportEvery)
}

// timeFor returns how long a look waits for a machine, and how much of that is for its agent alone.
// While reports come as they have lately, a slow answer is more likely this replica's own doing, and
// a handshake with each member would slow it further.
func (h *hints) timeFor(id fleet.MachineID) (limit, forAgent time.Duration) {
	m := h.reportOf(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.silent:
		return h.o.patience(), agentFirst
	case m.late:
		return h.lastChance(), agentFirst
	}
	allowance := h.alarms.allowance()
	limit = max(h.o.patience(), min(allowance/2, longestAnswer))
	unmissed := max(h.overdue()-api.ReportEvery, allowance) - h.age(m)
	return limit, max(agentFirst, min(unmissed, limit/2))
}

// falseAlarms remembers the longest recent gap between the reports of a machine that was alive. An
// operator that is short of CPU hears every machine late. If it took that for silence, it would look
// at every cluster, fall further behind, and in the end force clusters that have a quorum.
type falseAlarms struct{ longest atomic.Pointer[alarm] }

type alarm struct {
	gap time.Duration
	at  time.Time
}

func (f *falseAlarms) note(gap time.Duration) {
	for {
		old := f.longest.Load()
		if old != nil && gap <= old.gap && time.Since(old.at) <= gapRemembered || f.longest.CompareAndSwap(old, &alarm{gap, time.Now()}) {
			return
		}
	}
}

// allowance is how long a machine must be quiet for that to mean anything; zero in calm times.
func (f *falseAlarms) allowance() time.Duration {
	if a := f.longest.Load(); a != nil && time.Since(a.at) <= gapRemembered {
		return min(2*a.gap, maxAllowance)
	}
	return 0
}

// run watches for machines that fall silent. It takes both a missed report and an unanswered
// direct request, so late reports alone never move anything.
func (h *hints) run(ctx context.Context) {
	var due time.Time
	var shownTo int64
	every(ctx, sweepEvery, func() {
		if loads := h.o.store.Loads(); loads != shownTo {
			shownTo = loads
			h.showAll()
		}
		moved, news := h.sweep(ctx)
		var took time.Duration
		if began := time.Now(); news || began.After(due) {
			h.publish()
			took = time.Since(began)
			due = time.Now().Add(min(max(publishEvery, publishRest*took), time.Second))
		}
		for _, v := range moved {
			h.o.crew.wake(v.Cluster())
		}
		if news { // a zone's machines fall silent a few at a time, and each picture has them all
			time.Sleep(min(newsRest*took, api.ReportEvery/2))
		}
	})
}

// sweep probes overdue machines, and returns the volumes of those whose state has changed.
func (h *hints) sweep(ctx context.Context) (moved []fleet.VolumeID, news bool) {
	p, now := h.picture.Load(), time.Now()
	if stall := now.Sub(h.swept); !h.swept.IsZero() && stall > api.ReportEvery {
		h.alarms.note(stall + h.overdue() - api.ReportEvery) // the reports that it held up have yet to be read
	}
	h.swept = now
	r := round{now: now, allowance: h.alarms.allowance(), missed: h.overdue(), reprobe: max(reprobeEvery, time.Duration(p.silent)*reprobeApart)}
	// A probe that ends within the allowance could show nothing, and would add to the load that caused it.
	r.worthAsking = max(r.missed, r.allowance-h.lastChance())
	r.arriving = time.Duration(h.stamp()-h.newcomer.Load()) < r.missed && now.Sub(h.began) < gathering
	if h.sweptIn != p {
		h.sweptIn, h.safeUntil = p, make([]time.Time, len(p.watched))
	}
	var missed missed
	for i, m := range p.watched {
		if now.Before(h.safeUntil[i]) {
			continue
		}
		m.mu.Lock()
		wasLate := m.late
		if h.judge(m.report, r) && h.probes.Load() < maxProbes {
			m.probing = true
			h.probes.Add(1)
			go h.probe(ctx, p.machines[m.id].Machine)
		}
		switch {
		case m.late && m.silent:
			missed.silent = append(missed.silent, m.id)
		case m.late:
			missed.late = append(missed.late, m.id)
		case !m.silent && !m.probing && m.unanswered.IsZero():
			h.safeUntil[i] = m.heard.Add(r.missed)
		}
		if news = news || m.silent != m.wasSilent; m.late != wasLate || m.silent != m.wasSilent {
			moved = slices.AppendSeq(moved, maps.Keys(m.volumes))
		}
		m.mu.Unlock()
	}
	h.late.Store(&missed)
	return moved, news
}

// round is what one sweep holds every machine to.
type round struct {
	now                                     time.Time
	allowance, missed, worthAsking, reprobe time.Duration
	// arriving is set while agents are still making their first contact.
	arriving bool
}

// judge brings a machine's state up to date, and reports whether to probe it. It needs m.mu.
func (h *hints) judge(m *report, r round) (probe bool) {
	if r.arriving && m.heard.IsZero() && m.probed.IsZero() {
		return false
	}
	age := h.ageAt(r.now, m)
	quiet := age > r.worthAsking || m.silent && age > r.missed
	if m.silent && (!quiet || m.vouchedFor()) {
		m.silent, m.unanswered = false, time.Time{}
	}
	m.cutOff = m.outOfReach(r.allowance)
	// A machine that answered its last probe has reports that are merely late, and is not
	// called late again until a probe too is slow.
	m.late = quiet && (m.silent || m.heard.Sub(m.probed).Abs() > sweepEvery || age > r.worthAsking+api.ReportEvery)
	return (quiet || !m.unanswered.IsZero()) && !m.probing && (!m.silent && !m.cutOff || r.now.Sub(m.probed) > r.reprobe)
}

func (h *hints) probe(ctx context.Context, machine orchestrator.Machine) {
	// It ends before the looks that the same missed report set off, so that they can act on it.
	began, limit := time.Now(), h.lastChance()-3*sweepEvery
	r, err := within(ctx, limit, func(ctx context.Context) (api.Report, error) { return h.insist(ctx, machine.Agent) })
	if err == nil {
		// The wait before a probe grows with the allowance, so it must not count toward that.
		took := time.Since(began)
		h.takeAfter(machine.ID, r, took < maxReportAge, h.overdue()+took)
	}
	h.probes.Add(-1)
	m := h.reportOf(machine.ID)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.probing, m.probed = false, time.Now()
	selfPaused := time.Since(began) > 2*limit
	if m.refused = rpc.BadCertificate(err); err == nil {
		m.unanswered = time.Time{}
	} else if m.unanswered.IsZero() {
		m.unanswered = began
	}
	switch {
	case m.vouchedFor() && !m.refused:
	case m.refused:
		m.silent = false
		slog.Error("a certificate was refused", "machine", machine.ID, "error", err)
	case err != nil && !selfPaused && !m.silent && m.heard.Before(began) && h.age(m) > h.alarms.allowance() && time.Since(h.began) > startGrace:
		m.silent = true
		slog.Warn("machine is silent", "machine", machine.ID, "error", err)
	}
}

// insist asks an agent until ctx ends. A refused connection is as quiet as a dead machine, and gets
// as long. And TLS 1.3 refuses a client's certificate after the handshake, so that about one such
// refusal in fifteen shows only as a broken connection.
func (h *hints) insist(ctx context.Context, agent string) (r api.Report, err error) {
	for {
		if r, err = api.AskReport.Call(ctx, h.o.Agents, agent, rpc.None{}); err == nil || rpc.BadCertificate(err) {
			return r, err
		}
		select {
		case <-ctx.Done():
			return r, err
		case <-time.After(insistEvery):
		}
	}
}
