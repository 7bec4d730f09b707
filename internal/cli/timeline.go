package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// stageMeanings say in ordinary words what had happened when each stage ended.
var stageMeanings = map[fleet.Stage]string{
	fleet.StageLastHeard: "the lost machines were last heard",
	fleet.StageVerdict:   "the operators took their rack or zone for down",
	fleet.StageInvoked:   "the ledger had put its will in effect",
	fleet.StageAlarmed:   "its heir had missed the majority too",
	fleet.StageLooked:    "the survivors had been read, and showed no quorum",
	fleet.StageClosed:    "the ledger had closed the old generation",
	fleet.StageSealed:    "enough copies had been sealed and read",
	fleet.StageDecided:   "the ledger had the new generation",
	fleet.StageStarted:   "the chosen copy led it",
	fleet.StageOpened:    "the ledger had opened it",
	fleet.StageServing:   "it took clients' writes",
}

// timelines is what `explain --timeline` prints.
type timelines struct {
	Cluster fleet.ClusterName `json:"cluster"`
	// Recoveries are from the oldest.
	Recoveries []timedRecovery `json:"recoveries"`
}

// timedRecovery has no stages if no timeline was kept.
type timedRecovery struct {
	Generation fleet.Generation `json:"generation"`
	Path       fleet.Path       `json:"path"`
	By         fleet.OperatorID `json:"by"`
	Stages     []timedStage     `json:"stages"`
}

// timedStage has the seconds since the first stage ended, and since the one before it did.
type timedStage struct {
	fleet.StageEnd
	After float64 `json:"after"`
	Took  float64 `json:"took"`
}

func timelinesOf(h api.History) timelines {
	all := timelines{Cluster: h.Record.Spec.Name, Recoveries: []timedRecovery{}}
	for _, c := range h.Certificates {
		if c.Case.Opened == 0 { // the cluster was made, and not recovered
			continue
		}
		r := timedRecovery{Generation: c.Generation, Path: c.Path(), By: c.By, Stages: []timedStage{}}
		if t, kept := h.TimelineOf(c.Generation); kept {
			r.By = t.By
			for i, s := range t.Stages {
				r.Stages = append(r.Stages, timedStage{s, s.At.Sub(t.Stages[0].At).Seconds(), s.At.Sub(t.Stages[max(i-1, 0)].At).Seconds()})
			}
		}
		all.Recoveries = append(all.Recoveries, r)
	}
	return all
}

func (all timelines) show(w io.Writer) {
	if len(all.Recoveries) == 0 {
		fmt.Fprintf(w, "%s has no recovery on record.\n", all.Cluster)
	}
	shown := all.Recoveries[max(0, len(all.Recoveries)-generationsShown):]
	for i, r := range slices.Backward(shown) {
		if i < len(shown)-1 {
			fmt.Fprintln(w)
		}
		r.show(w)
	}
	if hidden := len(all.Recoveries) - len(shown); hidden > 0 {
		fmt.Fprintf(w, "\n%d earlier ones are shown by -o json.\n", hidden)
	}
}

func (r timedRecovery) show(w io.Writer) {
	if len(r.Stages) == 0 {
		fmt.Fprintf(w, "Generation %d (%s) has no timeline. One is kept a few seconds after a generation opens, unless its operator stops first or runs release 0.1.\n", r.Generation, r.Path)
		return
	}
	fmt.Fprintf(w, "Generation %d (%s), by %s, from %s:\n", r.Generation, r.Path, r.By, timestamp(r.Stages[0].At))
	span := func(seconds float64) time.Duration {
		return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
	}
	table := newColumns(w, "STAGE", "AFTER", "TOOK", "BY THEN")
	for _, s := range r.Stages {
		table.row(s.Stage, span(s.After), span(s.Took), stageMeanings[s.Stage])
	}
	table.flush()
}
