package report

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
)

// The stages that the drill sees for itself, after those of a recovery's timeline.
const (
	FirstWrite fleet.Stage = "first write"
	TwoVoters  fleet.Stage = "two voters"
	FullSize   fleet.Stage = "full size"
)

// Recovery is the first that a cluster had after its fault.
type Recovery struct {
	By fleet.OperatorID `json:"by"`
	// Source is the machine of the member that it went on from.
	Source fleet.MachineID `json:"source,omitzero"`
	Path   fleet.Path      `json:"path"`
	// Ends has when each stage ended, from the fault.
	Ends map[fleet.Stage]Seconds `json:"ends"`
}

// RecoveryOf reads a certificate and its timeline. The machines were last heard before the fault, which the drill knows better.
func RecoveryOf(c fleet.Certificate, t fleet.Timeline, fault time.Time) *Recovery {
	r := &Recovery{By: t.By, Path: c.Path(), Ends: map[fleet.Stage]Seconds{}}
	for _, w := range c.Case.Witnesses {
		if w.Testimony != nil && w.Testimony.Volume == c.Origin.Source {
			r.Source = w.Testimony.Machine
		}
	}
	for _, s := range t.Stages {
		if s.Stage != fleet.StageLastHeard {
			r.Ends[s.Stage] = Seconds(max(0, s.At.Sub(fault)))
		}
	}
	return r
}

// stageOrder has every stage that a report shows.
var stageOrder = slices.Concat(fleet.Stages, []fleet.Stage{FirstWrite, TwoVoters, FullSize})

// end is when a stage ended for the cluster, if it had that stage.
func (c Cluster) end(stage fleet.Stage) (_ Seconds, had bool) {
	switch {
	case stage == FirstWrite:
		return c.firstOutage(), true
	case stage == TwoVoters:
		return c.TwoVoters, c.TwoVoters != 0
	case stage == FullSize:
		return c.FullSize, c.FullSize != 0
	case c.Recovery == nil:
		return 0, false
	}
	at, had := c.Recovery.Ends[stage]
	return at, had
}

// lengths returns how long each of its stages took, up to the last one given. A client can be answered before the
// operator hears that the gate is open, so no stage counts as ending after the first write.
func (c Cluster) lengths(last fleet.Stage) map[fleet.Stage]Seconds {
	lengths, before := map[fleet.Stage]Seconds{}, Seconds(0)
	for _, stage := range stageOrder[:slices.Index(stageOrder, last)+1] {
		at, had := c.end(stage)
		if slices.Contains(fleet.Stages, stage) {
			at = min(at, c.firstOutage())
		}
		if _, byWill := c.end(fleet.StageInvoked); byWill && stage == fleet.StageOpened {
			continue // an heir serves before it is on record
		}
		if had && at != Never {
			lengths[stage], before = max(0, at-before), max(at, before)
		}
	}
	return lengths
}

// Phase is one stage of many clusters.
type Phase struct {
	Stage    fleet.Stage `json:"stage"`
	Clusters int         `json:"clusters"`
	// Half of them had ended it by Half, nine in ten by Most, and all by Last. These count from the fault.
	Half Seconds `json:"half"`
	Most Seconds `json:"most"`
	Last Seconds `json:"last"`
	// Typical and Slowest are the p50 and the p99 of its own length.
	Typical Seconds `json:"typical"`
	Slowest Seconds `json:"slowest"`
}

// most is the share of the clusters before the long tail.
const most = 0.9

func quantile(times []time.Duration, q float64) Seconds { return Seconds(history.Quantile(times, q)) }

// PhasesOf returns the stages that any of the clusters had.
func PhasesOf(clusters []Cluster) (phases []Phase) {
	ends, lengths := map[fleet.Stage][]time.Duration{}, map[fleet.Stage][]time.Duration{}
	for _, c := range clusters {
		for stage, took := range c.lengths(FullSize) {
			lengths[stage] = append(lengths[stage], time.Duration(took))
		}
		for _, stage := range stageOrder {
			if at, had := c.end(stage); had {
				ends[stage] = append(ends[stage], time.Duration(at))
			}
		}
	}
	for _, stage := range stageOrder {
		if at, took := ends[stage], lengths[stage]; len(at) > 0 {
			phases = append(phases, Phase{stage, len(at), quantile(at, 0.5), quantile(at, most), quantile(at, 1), quantile(took, 0.5), quantile(took, 0.99)})
		}
	}
	return phases
}

// waitsFor says whom a cluster waits for in each stage before its first write.
var waitsFor = map[fleet.Stage]string{
	fleet.StageVerdict: "the verdict",
	fleet.StageAlarmed: "the heir's alarm",
	fleet.StageLooked:  "the alarm and the first look",
	fleet.StageInvoked: "the ledger", fleet.StageClosed: "the ledger", fleet.StageDecided: "the ledger", fleet.StageOpened: "the ledger",
	fleet.StageSealed: "members and keepers", fleet.StageStarted: "members and keepers", fleet.StageServing: "members and keepers",
	FirstWrite: "the client",
}

// Share is the part of some time that one cause took.
type Share struct {
	Cause string  `json:"cause"`
	Share float64 `json:"share"`
}

// sharesOf puts the largest first.
func sharesOf(times map[string]Seconds) (shares []Share) {
	var all float64
	for _, t := range times {
		all += float64(t)
	}
	for cause, t := range times {
		if t > 0 {
			shares = append(shares, Share{cause, float64(t) / all})
		}
	}
	slices.SortFunc(shares, func(a, b Share) int { return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Cause, b.Cause)) })
	return shares
}

// splitTail divides clusters into the quickest nine in ten, by some time of theirs, and the rest.
func splitTail(clusters []Cluster, by func(Cluster) Seconds) (quick, tail []Cluster) {
	sorted := slices.SortedStableFunc(slices.Values(clusters), func(a, b Cluster) int { return cmp.Compare(by(a), by(b)) })
	n := (len(sorted)*9 + 9) / 10
	return sorted[:n], sorted[n:]
}

// waitsOf says what the quickest nine in ten waited for, until their first writes.
func waitsOf(clusters []Cluster) []Share {
	quick, _ := splitTail(slices.DeleteFunc(slices.Clone(clusters), func(c Cluster) bool { return c.Recovery == nil }), Cluster.firstOutage)
	times := map[string]Seconds{}
	for _, c := range quick {
		for stage, took := range c.lengths(FirstWrite) {
			times[waitsFor[stage]] += took
		}
	}
	return sharesOf(times)
}

// laterWaits is the cause of the time that a cluster lost after its first write.
const laterWaits = "later waits"

// Tail is what set the last tenth of the clusters apart, by their time to writable.
type Tail struct {
	Clusters []fleet.ClusterName `json:"clusters"`
	// Never counts those that did not become writable.
	Never int `json:"never,omitzero"`
	// Excess is how their time beyond the typical cluster's divides among the stages and the later waits.
	Excess []Share `json:"excess"`
	// Common is whatever at least half of them share, and is at least half as common again as among the others.
	Common []Trait `json:"common,omitzero"`
}

// Trait is something that a recovery has, such as its operator.
type Trait struct {
	Trait string `json:"trait"`
	// InTail and Elsewhere are the shares of the last tenth, and of the others, that have it.
	InTail    float64 `json:"inTail"`
	Elsewhere float64 `json:"elsewhere"`
}

func tailOf(clusters []Cluster, phases []Phase) (t Tail) {
	quick, tail := splitTail(clusters, func(c Cluster) Seconds { return c.Writable })
	excess := map[string]Seconds{}
	for _, c := range tail {
		if t.Clusters = append(t.Clusters, c.Name); c.Writable == Never {
			t.Never++
			continue
		}
		excess[laterWaits] += c.laterWaits()
		lengths := c.lengths(FirstWrite)
		for _, p := range phases {
			excess[string(p.Stage)] += max(0, lengths[p.Stage]-p.Typical)
		}
	}
	t.Excess = sharesOf(excess)
	elsewhere := traitsOf(quick)
	for trait, share := range traitsOf(tail) {
		if len(tail) > 1 && share >= 0.5 && share >= 1.5*elsewhere[trait] {
			t.Common = append(t.Common, Trait{trait, share, elsewhere[trait]})
		}
	}
	slices.SortFunc(t.Common, func(a, b Trait) int { return cmp.Compare(a.Trait, b.Trait) })
	return t
}

// traitsOf returns the share of the clusters that has each.
func traitsOf(clusters []Cluster) map[string]float64 {
	counts := map[string]float64{}
	for _, c := range clusters {
		counts["are in the group "+c.Group]++
		if r := c.Recovery; r != nil {
			counts["were recovered by "+string(r.By)]++
			counts["took the path "+string(r.Path)]++
			counts["went on from the machine "+string(cmp.Or(r.Source, "that was given a new volume"))]++
		}
	}
	for trait := range counts {
		counts[trait] /= float64(len(clusters))
	}
	return counts
}
