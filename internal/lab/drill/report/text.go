package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"requorum/internal/lab/drill/history"
)

// maxProblems bounds the problems in the text. The JSON has them all.
const maxProblems = 20

// Failures has a line for each kind of breach, with its first case, and then the run's problems.
func (r *Report) Failures() []string {
	type tally struct {
		history.Finding
		clusters int
	}
	var tallies []tally
	for _, c := range r.Clusters {
		for _, f := range c.Findings {
			i := slices.IndexFunc(tallies, func(t tally) bool { return t.Breach == f.Breach })
			if i < 0 {
				i = len(tallies)
				tallies = append(tallies, tally{Finding: history.Finding{Breach: f.Breach, Example: fmt.Sprintf("%s: %s", c.Name, f.Example)}})
			}
			tallies[i].Count += f.Count
			tallies[i].clusters++
		}
	}
	var lines []string
	for _, t := range tallies {
		lines = append(lines, fmt.Sprintf("%s: %d in %d clusters, first in %s", t.Breach, t.Count, t.clusters, t.Example))
	}
	return append(lines, r.Problems...)
}

func (s Spread) String() string { return fmt.Sprintf("p50 %s, p99 %s, max %s", s.P50, s.P99, s.Max) }

func millis(s Seconds) string {
	if s == 0 {
		return "none"
	}
	return fmt.Sprintf("%.1f ms", time.Duration(s).Seconds()*1000)
}

func counted[K ~string](counts map[K]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[key], " ", key))
	}
	return strings.Join(parts, ", ")
}

// Text writes the report for people. The headline is its last line.
func (r *Report) Text(w io.Writer) {
	fmt.Fprintf(w, "%s, %s, seed %d", r.Scenario, r.Contender, r.Seed)
	if r.Shards > 1 {
		fmt.Fprintf(w, ", shard %d/%d", r.Shard, r.Shards)
	}
	fmt.Fprint(w, "\n\n")
	r.groups(w)
	r.breakdownText(w)
	table, s := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), r.Summary
	fmt.Fprintf(table, "\ntraffic\t%d requests in %s; %d writes acknowledged, %d failed or unknown\n", s.Requests, r.Length, s.Acknowledged, s.FailedWrites)
	fmt.Fprintf(table, "failed at the gateway\t%s\n", cmp.Or(counted(s.Failures), "none"))
	fmt.Fprintf(table, "acknowledged writes\t%d lost, %d given up by an override\n", s.Lost, s.Discarded)
	r.crowdText(table)
	if s.KeptQuorum > 0 {
		fmt.Fprintf(table, "kept quorum\t%d clusters; longest outage %s, worst 10 s write p99 %s\n", s.KeptQuorum, s.LongestOutage, millis(s.WorstP99))
		if s.LostQuorum > 0 && s.KeptWritable.Clusters > 0 {
			fmt.Fprintf(table, "their time to writable\t%s, over the %d that were hit\n", s.KeptWritable, s.KeptWritable.Clusters)
		}
		fmt.Fprintf(table, "their write p99\t%s before, %s during the repair, %s after\n", millis(s.P99Before), millis(s.P99InRepair), millis(s.P99After))
	}
	if c := r.Costs; c != nil {
		fmt.Fprintf(table, "scheduler\t%d calls, %d refused; the simulation added %s to them in all\n", c.SchedulerCalls, c.Refusals, c.Overrun)
		if s.LostQuorum > 0 {
			fmt.Fprintf(table, "called before a write\tfor %d of the %d clusters that lost quorum\n", s.ScheduledFirst, s.LostQuorum)
		}
		fmt.Fprintf(table, "bytes\t%s copied, %s read from the backup store\n", humanize.Bytes(uint64(c.BytesCopied)), humanize.Bytes(uint64(c.BackupBytesRead)))
		if c.Unlimited > 0 {
			fmt.Fprintf(table, "NOT THE REFERENCE WORLD\t%d large volumes were read at the host's full speed; logs/host.log says why\n", c.Unlimited)
		}
		if c.BytesMoved > 0 {
			fmt.Fprintf(table, "moved between hosts\t%s, which was %s of that\n", humanize.Bytes(uint64(c.BytesMoved)), c.MoveDelay)
		}
		if c.OperatorBytes > 0 {
			fmt.Fprintf(table, "busiest operator\t%.2f cores, %s\n", c.OperatorCores, humanize.Bytes(uint64(c.OperatorBytes)))
		}
	}
	if len(s.Paths) > 0 {
		fmt.Fprintf(table, "new generations\t%s\n", counted(s.Paths))
	}
	if s.TwoVoters.Clusters > 0 {
		fmt.Fprintf(table, "time to two voters\t%s\n", s.TwoVoters)
	}
	if s.OnTwoVoters.Clusters > 0 {
		fmt.Fprintf(table, "open on two voters\t%s, over %d clusters\n", s.OnTwoVoters, s.OnTwoVoters.Clusters)
	}
	if s.Unblocked.Clusters > 0 {
		fmt.Fprintf(table, "blocked, then writable\t%s after the last step, over %d clusters\n", s.Unblocked, s.Unblocked.Clusters)
	}
	if s.FullSize.Clusters > 0 {
		fmt.Fprintf(table, "time to full size\t%s, over %d clusters\n", s.FullSize, s.FullSize.Clusters)
	}
	if s.Mirrored.Clusters > 0 {
		fmt.Fprintf(table, "and mirrored again\t%s, over %d clusters\n", s.Mirrored, s.Mirrored.Clusters)
	}
	if s.Writable != nil && s.Writable.Clusters > 0 {
		which := "that lost quorum"
		if !r.measured()[0].LostQuorum {
			which = "that were hit and kept quorum"
		}
		fmt.Fprintf(table, "time to writable\t%s, over %d clusters %s (steady for %s)\n", s.Writable, s.Writable.Clusters, which, r.Steady)
	}
	_ = table.Flush() // a closed pipe is not the drill's failure
	fmt.Fprintln(w)
	failures := r.Failures()
	for _, line := range failures[:min(len(failures), maxProblems)] {
		fmt.Fprintln(w, "!", line)
	}
	switch {
	case len(failures) > maxProblems:
		fmt.Fprintf(w, "! and %d more\n", len(failures)-maxProblems)
	case len(failures) == 0:
		fmt.Fprintln(w, "every check passed")
	}
	switch {
	case s.Writable == nil:
		fmt.Fprintln(w, "time to writable p99: none, the run failed")
	case s.Writable.Clusters == 0:
		fmt.Fprintln(w, "time to writable p99: none, no cluster had to recover by itself")
	default:
		fmt.Fprintln(w, "time to writable p99:", s.Writable.P99)
	}
}

func (r *Report) groups(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tEXPECTED\tCLUSTERS\tLOST QUORUM\tBLOCKED\tNEW GENERATION\tLAST WRITABLE\tLAST FULL SIZE\tLOST WRITES")
	var names []string
	for _, c := range r.Clusters {
		if !slices.Contains(names, c.Group) {
			names = append(names, c.Group)
		}
	}
	for _, name := range names {
		group := r.where(func(c Cluster) bool { return c.Group == name })
		var quorum, blocked, renewed, lost int
		var writable, full Seconds
		for _, c := range group {
			if c.LostQuorum {
				quorum++
			}
			if c.Blocked != nil {
				blocked++
			}
			if len(c.Generations) > 1 {
				renewed++
			}
			writable, full, lost = max(writable, c.Writable), max(full, c.FullSize), lost+c.Lost
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\t%d\n", name, group[0].Expected, len(group), quorum, blocked, renewed, writable, full, lost)
	}
	_ = table.Flush()
}
