package drill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/drill/traffic"
)

const (
	// checkPatience bounds the search for one cluster's linearization.
	checkPatience = time.Minute
	// A run proves too little if more than these shares of its requests went unanswered before the
	// first fault, or were sent over lateAfter behind time.
	maxUnanswered, maxLate = 0.1, 0.05
	lateAfter              = 250 * time.Millisecond
)

// tally counts how well the traffic itself went.
type tally struct{ sent, late, calm, unanswered int }

// add counts a cluster's requests. Those that were sent and ended before calmUntil met no fault.
func (t *tally) add(ops []history.Op, calmUntil time.Duration) {
	for _, o := range ops {
		t.sent++
		if o.Start-o.Due > lateAfter {
			t.late++
		}
		if o.End < calmUntil {
			t.calm++
			if !o.Answered {
				t.unanswered++
			}
		}
	}
}

func (t *tally) problems() (found []string) {
	if t.calm == 0 || float64(t.unanswered) > maxUnanswered*float64(t.calm) {
		found = append(found, fmt.Sprintf("too little traffic: %d of %d requests were answered before the first fault", t.calm-t.unanswered, t.calm))
	}
	if float64(t.late) > maxLate*float64(t.sent) {
		found = append(found, fmt.Sprintf("too little traffic: %d of %d requests were sent over %s late", t.late, t.sent, lateAfter))
	}
	return found
}

// judge reads every cluster back and checks its history. The traffic has stopped.
func (d *Drill) judge(ctx context.Context, length time.Duration) *report.Report {
	o := d.options
	r := &report.Report{
		Version: report.Version, Scenario: d.scenario.Name, Contender: o.Contender, Seed: o.Seed,
		Started: cmp.Or(o.Start, d.epoch).UTC(), Shard: o.Shard, Shards: o.Shards,
		Steady: report.Seconds(d.scenario.Steady), Length: report.Seconds(length), Events: d.events, Problems: []string{},
	}
	r.Hardware = d.hardware
	if d.first.To != 0 {
		r.AddMeter(d.samples)
	}
	var err error
	if r.Costs, err = d.meter.end(ctx, d.Fleet); err != nil {
		d.problem("the simulation's counters: %v", err)
	}
	running, err := d.processes(ctx)
	if err != nil {
		d.problem("listing the processes: %v", err)
	}
	members, repaired, acknowledged := membersByCluster(running), time.Duration(0), 0
	for _, c := range d.clusters {
		repaired, acknowledged = max(repaired, c.wholeSince), acknowledged+c.tenant.Acknowledged()
		if n := len(members[c.spec.Name]); err == nil && c.whole() && n < c.spec.Members {
			d.problem("%s is shown at full size, and has %d processes", c.spec.Name, n)
		}
	}
	d.logf("reading back %d acknowledged writes and the preloaded data, and checking every history", acknowledged)
	var traffic tally
	_ = each(ctx, d.clusters, fanOut, func(ctx context.Context, c *cluster) error { // failures are problems
		h := d.history(ctx, c)
		result := d.result(c, h)
		d.judgeCrowd(ctx, c, &result)
		result.Paths, result.Recovery = d.recoveries(ctx, c)
		d.mu.Lock()
		defer d.mu.Unlock()
		r.Clusters = append(r.Clusters, result)
		if !d.aborted {
			d.problems = append(d.problems, c.shortfalls(result)...)
		}
		traffic.add(h.Ops, cmp.Or(d.first.From, length))
		latency := &r.Latency
		if c.lostQuorum {
			latency = &r.LostLatency
		}
		if len(result.Outages) > 0 {
			recordLatency(latency, h.Ops, d.first.From, time.Duration(result.Outages[0].To), repaired)
		}
		return nil
	})
	slices.SortFunc(r.Clusters, func(a, b report.Cluster) int { return cmp.Compare(a.Name, b.Name) })
	r.Problems = append(r.Problems, slices.Concat(d.problems, traffic.problems())...)
	r.Summarize()
	return r
}

func (d *Drill) history(ctx context.Context, c *cluster) *history.History {
	var final *history.Final
	var err error
	switch {
	case c.tenant.Writable():
		if final, err = c.tenant.ReadFinal(ctx); err != nil {
			d.problem("%s could not be read back: %v", c.spec.Name, err)
		}
	case d.aborted:
	case c.view.State != message.Blocked || c.group.Outcome != Blocked && c.group.Outcome != Either:
		d.problem("%s could not be read back: it is not writable", c.spec.Name)
	}
	h := c.tenant.History()
	h.Final, h.Overrides, h.Silent, h.Compacts = final, c.overrides, c.silent, c.spec.Tuning.Compaction > 0
	if d.options.Keep {
		dir := filepath.Join(d.options.Dir, "drill")
		text, err := json.Marshal(h)
		if err = errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, string(c.spec.Name)+".json"), text, 0o600)); err != nil {
			d.problem("keeping the history: %v", err)
		}
	}
	return h
}

func (d *Drill) result(c *cluster, h *history.History) report.Cluster {
	fault, probes := d.first, c.probes
	if c.hit {
		fault = c.fault
	}
	if probes == nil {
		probes = h.Ops // a step failed, and the fleet was not left to settle
	}
	outages := history.WithLate(history.Outages(probes, history.Pinpoint(probes, d.searched(c, fault)), d.scenario.Steady), probes)
	r := report.Cluster{
		Name: c.spec.Name, Group: c.group.Name, Expected: string(c.group.Outcome), Hit: c.hit, LostQuorum: c.lostQuorum,
		Serves:  c.group.Outcome == Serves || c.group.Outcome == Degraded || c.group.Outcome == Either && h.Final != nil,
		FaultAt: report.Seconds(fault.From), Writable: report.Seconds(history.Total(outages)), FullSize: report.Never,
		ClientWaits: report.Seconds(history.Total(history.OfClient(outages, d.heldUp))),
		LongestWait: report.Seconds(history.LongestWait(probes, d.first.From)),
		Generations: []fleet.Generation{c.initial}, Blocked: c.guarantee,
		OnTwoVoters: report.Seconds(c.onTwoVoters), Verdict: history.Check(h, checkPatience),
	}
	if c.whole() {
		r.FullSize = report.Seconds(max(c.wholeSince-fault.From, 0))
	}
	if called := d.meter.firstCalls[r.Name]; c.lostQuorum && !called.IsZero() {
		r.ScheduledFirst = called.Sub(d.epoch) > fault.From && called.Sub(d.epoch) < outages[0].To
	}
	if c.hit && c.view.Mirrors > 0 && c.mirroredSince != history.Never {
		r.Mirrored = report.Seconds(max(c.mirroredSince-fault.From, 0))
	}
	if d.rival != nil && !d.rival.TwoVoters(r.Name).IsZero() {
		r.TwoVoters = report.Seconds(d.rival.TwoVoters(r.Name).Sub(d.epoch) - fault.From)
	} else if d.rival == nil && c.secondVoter > 0 {
		r.TwoVoters = report.Seconds(c.secondVoter - fault.From)
	}
	for _, w := range outages {
		r.Outages = append(r.Outages, report.Span{From: report.Seconds(w.From), To: report.Seconds(w.To)})
	}
	r.Generations = append(r.Generations, c.view.Generation)
	for _, o := range h.Ops {
		if g := o.Era.Term.Generation(); g != 0 && !slices.Contains(r.Generations, g) {
			r.Generations = append(r.Generations, g)
		}
		r.Count(o)
	}
	slices.Sort(r.Generations)
	r.Generations = slices.Compact(r.Generations)
	return r
}

// searched is the part of a fault's window in which the probe that met it is looked for. That is the one that waited longest,
// and the outage runs from the fault to its answer. A cluster that kept its quorum may have had no outage at all, and
// would be charged up to the whole of another process's margin for whichever probe was slowest by chance.
func (d *Drill) searched(c *cluster, fault history.Window) history.Window {
	if !c.lostQuorum && (d.options.Outside || d.options.Shards > 1) {
		fault.To = min(fault.To, fault.From+outsideSkew)
	}
	return fault
}

// shortfalls compares a cluster's result with what its group expects.
func (c *cluster) shortfalls(r report.Cluster) (found []string) {
	fail := func(format string, args ...any) {
		found = append(found, string(r.Name)+" "+fmt.Sprintf(format, args...))
	}
	switch renewed, want := len(r.Generations) > 1, c.group.Generation; {
	case renewed && want == "" && !c.lostQuorum:
		fail("kept its quorum, and went through generations %v", r.Generations)
	case renewed && want == SameGeneration:
		fail("should have kept its generation, and went through %v", r.Generations)
	case !renewed && want == NewGeneration:
		fail("should have a new generation, and is still in %d", c.initial)
	}
	if overridden := len(c.overrides) > 0; overridden != (c.group.Outcome == Overridden) {
		fail("is expected to be %q, and was overridden %d times", c.group.Outcome, len(c.overrides))
	}
	if r.Acknowledged == 0 {
		fail("had too little traffic: no write was acknowledged")
	}
	return found
}

// recordLatency sorts a cluster's writes by when they were sent.
func recordLatency(l *report.Latency, ops []history.Op, fault, led, repaired time.Duration) {
	for _, o := range ops {
		if !o.Kind.Writes() || o.Pinned || o.Extra {
			continue
		}
		took := traffic.Timeout
		if o.Answered {
			took = o.End - o.Start
		}
		if o.End < fault {
			l.Before.Record(took)
			continue
		}
		l.Window(max(o.Start-fault, 0)).Record(took)
		switch {
		case o.Start > max(led, repaired):
			l.After.Record(took)
		case o.Start > led:
			l.InRepair.Record(took)
		default:
			l.InOutage.Record(took)
		}
	}
}
