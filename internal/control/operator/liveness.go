package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/liveness"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// publishEvery is how often the planner's picture of the machines is renewed if none has changed.
	publishEvery = 250 * time.Millisecond
	// publishRest is how many times as long as that took the next one waits, in a large fleet; newsRest if it has news.
	publishRest, newsRest = 100, 4
	// In a fleet of over largeFleet machines, agents leave out every other report if it would be empty.
	// A direct request then gets that much less time, so a machine is called silent as soon.
	largeFleet = 512
	// maxProbes bounds the direct requests under way, each of which needs a socket and a handshake. A hot
	// recovery waits for none of them, so while one waits for its turn the bound is fewestProbes.
	maxProbes, fewestProbes = 384, 16
	// crowd is how many machines must miss their reports together for repairs to wait, before any cluster is seen to be down.
	crowd = 8
	// insistEvery spaces the attempts of one probe, if they fail at once.
	insistEvery = 75 * time.Millisecond
	// longestAnswer is the most that an operator which hears every machine late waits for one.
	longestAnswer = 2 * time.Second
	// gathering is how long after its start an operator may wait for agents that are still making contact.
	gathering = time.Minute
)

func (h *hints) timing() liveness.Timing {
	t := liveness.Timing{Beat: api.ReportEvery, SilentAfter: h.o.SuspectAfter}
	if h.large.Load() {
		t.Skipped = t.Beat
	}
	return t
}

func (h *hints) moment() liveness.Moment {
	at := liveness.Moment{Timing: h.timing(), Now: time.Now(), Began: h.began, Allowance: h.allowance(), Silent: h.picture.Load().silent}
	at.Arriving = time.Duration(h.stamp()-h.newcomer.Load()) < liveness.StartGrace && at.Now.Sub(h.began) < gathering
	return at
}

func (h *hints) allowance() time.Duration { return h.lateness.Load().Allowance(time.Now()) }

// noteGap takes the time for which a live machine went unheard. A beat that it was asked to leave out is no lateness.
func (h *hints) noteGap(gap time.Duration) {
	gap -= h.timing().Skipped
	for old := h.lateness.Load(); !h.lateness.CompareAndSwap(old, new(old.With(gap, time.Now()))); {
		old = h.lateness.Load()
	}
}

// timeFor returns how long a look waits for a machine, and how much of that is for its agent alone.
// While reports come as they have lately, a slow answer is more likely this replica's own doing, and
// a handshake with each member would slow it further.
func (h *hints) timeFor(id fleet.MachineID) (limit, forAgent time.Duration) {
	m, at := h.reportOf(id), h.moment()
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.Silent:
		return at.Patience(), agentFirst
	case m.Late:
		return at.LastChance(), agentFirst
	}
	limit = max(at.Patience(), min(at.Allowance/2, longestAnswer))
	unmissed := max(at.Overdue()-at.Beat, at.Allowance) - m.Age(at.Now, at.Began)
	return limit, max(agentFirst, min(unmissed, limit/2))
}

// run watches for machines that fall silent. It takes both a missed report and an unanswered
// direct request, so late reports alone never move anything.
func (h *hints) run(ctx context.Context) {
	var due time.Time
	var shownTo int64
	every(ctx, liveness.Sweep, func() {
		if loads := h.o.store.Loads(); loads != shownTo {
			shownTo = loads
			h.review(true)
		}
		moved, news := h.sweep(ctx)
		var took time.Duration
		if began := time.Now(); news || began.After(due) {
			h.publish()
			h.review(false)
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
	p := h.picture.Load()
	if stall := time.Since(h.swept); !h.swept.IsZero() && stall > api.ReportEvery {
		h.noteGap(stall + h.timing().Overdue() - api.ReportEvery) // the reports that it held up have yet to be read
	}
	at := h.moment()
	h.swept = at.Now
	if h.sweptIn != p {
		h.sweptIn, h.safeUntil = p, make([]time.Time, len(p.watched))
	}
	var missed missed
	probes, fallen := int64(maxProbes), 0
	if h.o.crew.turns.backlog() {
		probes = fewestProbes
	}
	for i, m := range p.watched {
		if at.Now.Before(h.safeUntil[i]) {
			continue
		}
		m.mu.Lock()
		wasLate := m.Late
		if m.Judge(at) && h.probes.Load() < probes {
			m.Probing = true
			h.probes.Add(1)
			go h.probe(ctx, p.machines[m.id].Machine)
		}
		h.safeUntil[i] = m.SafeUntil(at.Timing)
		if m.Late && m.Silent {
			missed.silent = append(missed.silent, m.id)
		} else if m.Late {
			missed.late = append(missed.late, m.id)
		}
		if m.Suspect && !wasLate {
			fallen++
		}
		changed := m.Silent != m.wasSilent || m.Suspect != m.wasSuspect
		news = news || changed
		if changed || m.Late != wasLate {
			moved = slices.AppendSeq(moved, maps.Keys(m.volumes))
		}
		m.mu.Unlock()
	}
	h.late.Store(&missed)
	if fallen >= crowd {
		h.o.crew.turns.noteHurry()
	}
	return moved, news
}

func (h *hints) probe(ctx context.Context, machine scheduling.Machine) {
	began, outcome := time.Now(), liveness.NoAnswer
	r, err := within(ctx, h.timing().ProbeLimit(), func(ctx context.Context) (api.Report, error) { return h.insist(ctx, machine.Agent) })
	if err == nil {
		// The wait before a probe grows with the allowance, so it must not count toward that.
		took := time.Since(began)
		h.takeAfter(machine.ID, r, took < maxReportAge, h.timing().Overdue()+took)
		outcome = liveness.Answered
	} else if rpc.BadCertificate(err) {
		slog.Error("a certificate was refused", "machine", machine.ID, "error", err)
		outcome = liveness.Refused
	}
	h.probes.Add(-1)
	m := h.reportOf(machine.ID)
	m.mu.Lock()
	fell := m.Probed(began, outcome, h.moment())
	m.unanswered = err
	m.mu.Unlock()
	if fell {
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
