package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/plan"
	"requorum/internal/rpc"
)

const (
	// sweepEvery is how often the machines are checked for overdue reports, and publishEvery how
	// often the planner's picture of them is renewed if none has changed.
	sweepEvery, publishEvery = 25 * time.Millisecond, 250 * time.Millisecond
	// overdue is how long after a report the next is missed.
	overdue = 2 * api.ReportEvery
	// insistEvery spaces the attempts of one probe, if they fail at once.
	insistEvery = 75 * time.Millisecond
	// reprobeEvery spaces the direct requests to a machine that stays silent.
	reprobeEvery = 2 * time.Second
	// The longest gap between a live machine's reports counts for gapRemembered, up to maxAllowance.
	gapRemembered, maxAllowance = 5 * time.Second, 8 * time.Second
	// startGrace is how long after its own start an operator calls no machine silent.
	startGrace = 3 * time.Second
)

// patience is how long a direct request waits for its answer.
func (o *Operator) patience() time.Duration { return max(o.SuspectAfter-overdue, api.ReportEvery) }

// falseAlarms remembers the longest recent gap between the reports of a machine that was alive. An
// operator that is short of CPU hears every machine late. If it took that for silence, it would look
// at every cluster, fall further behind, and in the end force clusters that have a quorum.
type falseAlarms struct {
	gap time.Duration
	at  time.Time
}

func (f *falseAlarms) note(gap time.Duration) {
	if gap > overdue && (gap > f.gap || time.Since(f.at) > gapRemembered) {
		f.gap, f.at = gap, time.Now()
	}
}

// allowance is how long a machine must be quiet for that to mean anything; zero in calm times.
func (f *falseAlarms) allowance() time.Duration {
	if time.Since(f.at) > gapRemembered {
		return 0
	}
	return min(2*f.gap, maxAllowance)
}

// run watches for machines that fall silent. It takes both a missed report and an unanswered
// direct request, so late reports alone never move anything.
func (h *hints) run(ctx context.Context) {
	var published time.Time
	every(ctx, sweepEvery, func() {
		moved, news := h.sweep(ctx)
		if news || time.Since(published) > publishEvery {
			h.publish()
			published = time.Now()
		}
		for _, v := range moved {
			h.o.crew.wake(v.Cluster())
		}
	})
}

// sweep probes overdue machines, and returns the volumes of those whose state has changed.
func (h *hints) sweep(ctx context.Context) (moved []fleet.VolumeID, news bool) {
	machines := *h.machines.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, machine := range machines {
		m := h.reportOf(id)
		quiet := h.age(m) > overdue
		if m.silent && (!quiet || m.vouchedFor()) {
			m.silent, m.unanswered = false, time.Time{}
		}
		m.cutOff = m.outOfReach(h.alarms.allowance())
		if (quiet || !m.unanswered.IsZero()) && !m.probing && (!m.silent && !m.cutOff || time.Since(m.probed) > reprobeEvery) {
			m.probing = true
			go h.probe(ctx, machine.Machine)
		}
		// A machine that answered its last probe has reports that are merely late, and is not
		// called late again until a probe too is slow.
		late := quiet && (m.silent || m.heard.Sub(m.probed).Abs() > sweepEvery || h.age(m) > overdue+api.ReportEvery)
		if m.late != late || m.silent != machine.Silent {
			m.late, news = late, true
			for v := range m.volumes {
				moved = append(moved, v)
			}
		}
	}
	return moved, news
}

func (h *hints) probe(ctx context.Context, machine orchestrator.Machine) {
	// It ends before the looks that the same missed report set off, so that they can act on it.
	began, limit := time.Now(), h.o.patience()-3*sweepEvery
	r, err := within(ctx, limit, func(ctx context.Context) (api.Report, error) { return h.insist(ctx, machine.Agent) })
	if err == nil {
		h.take(machine.ID, r, time.Since(began) < maxReportAge)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.reportOf(machine.ID)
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

func (h *hints) publish() {
	drained, machines := h.o.store.CachedSettings().Drained, map[fleet.MachineID]plan.Machine{}
	h.mu.RLock()
	defer h.mu.RUnlock()
	h.o.inventory.eachMachine(func(m orchestrator.Machine, volumes int) {
		r := h.reports[m.ID]
		machines[m.ID] = plan.Machine{
			Machine: m, Volumes: volumes, Drained: slices.Contains(drained, m.ID),
			Silent: r != nil && r.silent, CutOff: r != nil && r.cutOff,
		}
	})
	h.machines.Store(&machines)
}

func (h *hints) machine(id fleet.MachineID) plan.Machine { return (*h.machines.Load())[id] }

// hearsAny reports whether any machine is in reach. An operator that hears none is itself cut off.
func (h *hints) hearsAny() bool {
	for _, m := range *h.machines.Load() {
		if !m.Silent {
			return true
		}
	}
	return false
}
