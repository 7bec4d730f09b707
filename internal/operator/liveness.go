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
	// In a fleet of over largeFleet machines, agents that have no news leave out every other report.
	// A direct request then gets that much less time, so a machine is called silent as soon.
	largeFleet = 2048
	// maxProbes bounds the direct requests under way, each of which may need a socket.
	maxProbes = 1024
	// insistEvery spaces the attempts of one probe, if they fail at once.
	insistEvery = 75 * time.Millisecond
	// reprobeEvery spaces the direct requests to a machine that stays silent, and reprobeApart those
	// to all of them. One that comes back says so itself.
	reprobeEvery, reprobeApart = 2 * time.Second, 4 * time.Millisecond
	// The longest gap between a live machine's reports counts for gapRemembered, up to maxAllowance.
	gapRemembered, maxAllowance = 5 * time.Second, 8 * time.Second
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
func (h *hints) lastChance() time.Duration { return max(h.o.patience()-h.skipped(), api.ReportEvery) }

// timeFor returns how long a look waits for a machine, and how much of that is for its agent alone.
// While reports come as they have lately, a slow answer is more likely this replica's own doing, and
// a handshake with each member would slow it further.
func (h *hints) timeFor(id fleet.MachineID) (limit, forAgent time.Duration) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	m := h.reports[id]
	switch {
	case m == nil || m.silent:
		return h.o.patience(), agentFirst
	case m.late:
		return h.lastChance(), agentFirst
	}
	unmissed := max(h.overdue()-api.ReportEvery, h.alarms.allowance()) - h.age(m)
	return h.o.patience(), max(agentFirst, min(unmissed, h.o.patience()/2))
}

// falseAlarms remembers the longest recent gap between the reports of a machine that was alive. An
// operator that is short of CPU hears every machine late. If it took that for silence, it would look
// at every cluster, fall further behind, and in the end force clusters that have a quorum.
type falseAlarms struct {
	gap time.Duration
	at  time.Time
}

func (f *falseAlarms) note(gap time.Duration) {
	if gap > f.gap || time.Since(f.at) > gapRemembered {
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
	var shownTo int64
	every(ctx, sweepEvery, func() {
		if loads := h.o.store.Loads(); loads != shownTo {
			shownTo = loads
			h.showAll()
		}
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
	p := h.picture.Load()
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if stall := now.Sub(h.swept); !h.swept.IsZero() && stall > api.ReportEvery {
		h.alarms.note(stall + h.overdue() - api.ReportEvery) // the reports that it held up have yet to be read
	}
	h.swept = now
	arriving := now.Sub(h.newcomer) < h.overdue() && now.Sub(h.began) < gathering
	allowance, reprobe := h.alarms.allowance(), max(reprobeEvery, time.Duration(p.silent)*reprobeApart)
	// A probe that ends within the allowance could show nothing, and would add to the load that caused it.
	missed := h.overdue()
	worthAsking := max(missed, allowance-h.lastChance())
	h.late = nil
	for _, m := range p.watched {
		if arriving && m.heard.IsZero() && m.probed.IsZero() {
			continue
		}
		age := h.ageAt(now, m.report)
		quiet := age > worthAsking || m.silent && age > missed
		if m.silent && (!quiet || m.vouchedFor()) {
			m.silent, m.unanswered = false, time.Time{}
		}
		m.cutOff = m.outOfReach(allowance)
		if (quiet || !m.unanswered.IsZero()) && !m.probing && h.probes < maxProbes && (!m.silent && !m.cutOff || now.Sub(m.probed) > reprobe) {
			m.probing, h.probes = true, h.probes+1
			go h.probe(ctx, p.machines[m.id].Machine)
		}
		// A machine that answered its last probe has reports that are merely late, and is not
		// called late again until a probe too is slow.
		late := quiet && (m.silent || m.heard.Sub(m.probed).Abs() > sweepEvery || age > missed+api.ReportEvery)
		if late {
			h.late = append(h.late, m.id)
		}
		if m.late != late || m.silent != m.wasSilent {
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
	began, limit := time.Now(), h.lastChance()-3*sweepEvery
	r, err := within(ctx, limit, func(ctx context.Context) (api.Report, error) { return h.insist(ctx, machine.Agent) })
	if err == nil {
		h.take(machine.ID, r, time.Since(began) < maxReportAge)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	m := h.reportOf(machine.ID)
	m.probing, m.probed, h.probes = false, time.Now(), h.probes-1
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

// picture is the fleet's machines at one moment. It is replaced, never changed.
type picture struct {
	machines       map[fleet.MachineID]plan.Machine
	zones          plan.Zones
	silent, cutOff int
	// watched has them in a form that is quick to go through, forty times a second.
	watched []watched
}

type watched struct {
	*report
	id        fleet.MachineID
	wasSilent bool
}

func (h *hints) publish() {
	listed, drained := h.o.inventory.loads(), h.o.store.CachedSettings().Drained
	p := &picture{machines: make(map[fleet.MachineID]plan.Machine, len(listed)), zones: plan.Zones{}, watched: make([]watched, len(listed))}
	h.mu.Lock()
	for i, m := range listed {
		r := h.reportOf(m.ID)
		p.watched[i], listed[i].Silent, listed[i].CutOff = watched{r, m.ID, r.silent}, r.silent, r.cutOff
	}
	h.mu.Unlock()
	for _, m := range listed {
		m.Drained = slices.Contains(drained, m.ID)
		p.machines[m.ID] = m
		p.zones.Add(m)
		if m.Silent {
			p.silent++
		}
		if m.CutOff {
			p.cutOff++
		}
	}
	h.picture.Store(p)
}

func (h *hints) machines() map[fleet.MachineID]plan.Machine { return h.picture.Load().machines }

func (h *hints) machine(id fleet.MachineID) plan.Machine { return h.machines()[id] }

// hearsAny reports whether any machine is in reach. An operator that hears none is itself cut off.
func (h *hints) hearsAny() bool {
	p := h.picture.Load()
	return p.silent < len(p.machines)
}
