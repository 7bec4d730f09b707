package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// publishEvery is how often the planner's picture of the machines is renewed if none has changed.
	publishEvery = 250 * time.Millisecond
	// publishRest is how many times as long as that took the next one waits, in a large fleet; newsRest if it has news.
	publishRest, newsRest = 100, 4
	// maxProbes bounds the direct requests under way, each of which needs a socket and a handshake. A hot
	// recovery waits for none of them, so while one waits for its turn the bound is fewestProbes. So it is while
	// live machines are heard seconds late, when hundreds of handshakes would only time out, and pass for silence.
	maxProbes, fewestProbes = 384, 16
	// crowd is how many machines must miss their reports together for repairs to wait, before any cluster is seen to be down.
	crowd = 8
	// insistEvery spaces the attempts of one probe, if they fail at once.
	insistEvery = 75 * time.Millisecond
)

func (h *hints) timing() detect.Timing { return h.judge.Timing() }

func (h *hints) timeFor(id fleet.MachineID) (limit, forAgent time.Duration) {
	return h.judge.TimeFor(id, time.Now())
}

func (h *hints) noteUnanswered(id fleet.MachineID) { h.judge.Unanswered(id, time.Now()) }

// run has the judge sweep the machines, and publishes its verdicts.
func (h *hints) run(ctx context.Context) {
	var due time.Time
	var shownTo int64
	go h.timeEchoes(ctx)
	go h.o.leadFromWellZone(ctx)
	everyOr(ctx, detect.SweepEvery, h.o.listener.sweep, func() {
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

// sweep starts the probes that the judge asks for, and returns the volumes of the machines whose state has changed.
func (h *hints) sweep(ctx context.Context) (moved []fleet.VolumeID, news bool) {
	p, probes := h.picture.Load(), maxProbes
	if h.o.crew.turns.backlog() || h.judge.Allowance(time.Now()) > detect.Grace {
		probes = fewestProbes
	}
	swept := h.judge.Sweep(time.Now(), p.listed, probes-int(h.probes.Load()))
	for _, id := range swept.Probe {
		h.probes.Add(1)
		go h.probe(ctx, p.machines[id].Machine)
	}
	for _, id := range swept.Changed {
		m := h.reportOf(id)
		m.mu.Lock()
		moved = slices.AppendSeq(moved, maps.Keys(m.volumes))
		m.mu.Unlock()
	}
	if swept.Fallen >= crowd {
		h.o.crew.turns.noteHurry()
	}
	return moved, swept.News
}

func (h *hints) probe(ctx context.Context, machine scheduling.Machine) {
	began, outcome := time.Now(), detect.NoAnswer
	r, err := within(ctx, h.timing().ProbeLimit(), func(ctx context.Context) (api.Report, error) { return h.insist(ctx, machine.Agent) })
	if err == nil { // a machine that is kept out still answers, and must count as silent
		err = h.o.releases.KeepsOut(machine.ID)
	}
	if err == nil {
		h.takeHints(machine.ID, r, time.Since(began) < maxReportAge)
		outcome = detect.Answered
	} else if rpc.BadCertificate(err) {
		slog.Error("a certificate was refused", "machine", machine.ID, "error", err)
		outcome = detect.Refused
	}
	h.probes.Add(-1)
	m := h.reportOf(machine.ID)
	m.mu.Lock()
	m.unanswered = err
	m.mu.Unlock()
	fell := h.judge.Probed(machine.ID, began, time.Now(), outcome)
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
