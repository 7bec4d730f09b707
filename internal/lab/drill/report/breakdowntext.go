package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"requorum/internal/lab/drill/hostmeter"
)

// hostsShown bounds the hosts in the text, besides the median one. The JSON has them all.
const hostsShown = 5

// ms has no unit, since its table's heading does.
func ms(s Seconds) string {
	switch {
	case s == Never:
		return "never"
	case s < Seconds(10*time.Millisecond) && s > 0:
		return fmt.Sprintf("%.1f", time.Duration(s).Seconds()*1000)
	}
	return fmt.Sprintf("%.0f", time.Duration(s).Seconds()*1000)
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// table writes rows of cells as columns, and a blank line after them.
func table(w io.Writer, rows [][]string) {
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(columns, strings.Join(row, "\t"))
	}
	_ = columns.Flush() // a closed pipe is not the drill's failure
	fmt.Fprintln(w)
}

// kind is the clusters that lost their quorum, or those that kept it.
type kind struct {
	name string
	*Breakdown
	latency Latency
}

// breakdownText says where the time went.
func (r *Report) breakdownText(w io.Writer) {
	var kinds []kind
	for _, k := range []kind{{"lost quorum", r.Summary.OfLost, r.LostLatency}, {"kept quorum", r.Summary.OfKept, r.Latency}} {
		if k.Breakdown != nil {
			kinds = append(kinds, k)
		}
	}
	if len(kinds) == 0 {
		return
	}
	fmt.Fprintln(w)
	r.timesText(w, kinds)
	for _, k := range kinds {
		PhasesText(w, k.name, k.Phases)
	}
	requestsText(w, kinds)
	r.Summary.Hosts.text(w)
	for _, k := range kinds {
		k.causesText(w)
	}
}

func (r *Report) timesText(w io.Writer, kinds []kind) {
	rows := [][]string{{"TIME TO WRITABLE, ms", "P50", "P99", "LAST", "LEAST POSSIBLE"}}
	for _, k := range kinds {
		least := "not measured"
		if l := k.Limit; l.Least > 0 {
			least = fmt.Sprintf("%s = a wait of %s + %d x %s for round trips + %d x %s for syncs", ms(l.Least), ms(l.Notice), l.RoundTrips, ms(r.Hardware.RoundTrip), l.Syncs, ms(r.Hardware.Sync))
		}
		row := func(name string, s Spread, least string) {
			rows = append(rows, []string{name, ms(s.P50), ms(s.P99), ms(s.Max), least})
		}
		row(fmt.Sprintf("%d that %s", k.Writable.Clusters, k.name), k.Writable, least)
		row("  first outage", k.FirstOutage, "the same")
		row("  later waits", k.LaterWaits, "0")
		if k.ClientWaits.Max > 0 {
			row("    of a starved client's host", k.ClientWaits, "0")
			row("  in all, without those", k.WithoutClient, "as in all")
		}
	}
	table(w, rows)
}

// PhasesText writes when the clusters of one kind ended each stage.
func PhasesText(w io.Writer, kind string, phases []Phase) {
	rows := [][]string{{strings.ToUpper(kind) + ", ms after the fault", "CLUSTERS", "HALF", "90%", "LAST", "OWN LENGTH: P50", "P99"}}
	for _, p := range phases {
		rows = append(rows, []string{string(p.Stage), fmt.Sprint(p.Clusters), ms(p.Half), ms(p.Most), ms(p.Last), ms(p.Typical), ms(p.Slowest)})
	}
	table(w, rows)
}

func requestsText(w io.Writer, kinds []kind) {
	rows := [][]string{{"WRITES, ms: p50 / p99", "BEFORE", "FIRST OUTAGE", "REPAIR", "AFTER"}}
	for _, k := range kinds {
		row := []string{k.name}
		for _, h := range []Histogram{k.latency.Before, k.latency.InOutage, k.latency.InRepair, k.latency.After} {
			cell := "none"
			if len(h) > 0 {
				cell = ms(h.percentile(50)) + " / " + ms(h.percentile(99))
			}
			row = append(row, cell)
		}
		rows = append(rows, row)
	}
	table(w, rows)
}

func (u HostsUse) text(w io.Writer) {
	if len(u.Hosts) == 0 {
		return
	}
	rows := [][]string{{fmt.Sprintf("HOSTS, until the 90%% at %s ms", ms(u.For)), "COMPUTING", "KERNEL", "NETWORK", "WITHHELD", "ON DISK", "IDLE", "DISK BUSY", "PACKETS/S", "DROPPED"}}
	row := func(name string, h hostmeter.Use) {
		rows = append(rows, []string{
			name, percent(h.Computing), percent(h.Kernel), percent(h.Network), percent(h.Withheld), percent(h.Disk), percent(h.Idle),
			percent(h.DiskBusy), fmt.Sprintf("%.0f", h.PacketsPerSecond), fmt.Sprint(h.Dropped),
		})
	}
	for _, h := range u.Hosts[:min(len(u.Hosts), hostsShown)] {
		row(h.Host, h)
	}
	if len(u.Hosts) > hostsShown {
		row(fmt.Sprintf("the median of %d", len(u.Hosts)), u.Hosts[len(u.Hosts)/2])
	}
	table(w, rows)
}

// listed leaves out the causes that took under a twentieth.
func listed(shares []Share) string {
	var parts []string
	for _, s := range shares {
		if s.Share >= 0.05 {
			parts = append(parts, s.Cause+" "+percent(s.Share))
		}
	}
	return strings.Join(parts, ", ")
}

func (k kind) causesText(w io.Writer) {
	if len(k.Waits) > 0 {
		fmt.Fprintf(w, "The first 90%% that %s waited for: %s.\n", k.name, listed(k.Waits))
	}
	t := k.Tail
	if len(t.Excess) > 0 {
		fmt.Fprintf(w, "The last %d that %s lost their extra time in: %s.\n", len(t.Clusters), k.name, listed(t.Excess))
	}
	if t.Never > 0 {
		fmt.Fprintf(w, "Of the last %d that %s, %d never became writable.\n", len(t.Clusters), k.name, t.Never)
	}
	for _, c := range t.Common {
		fmt.Fprintf(w, "  %s of them %s, against %s of the others.\n", percent(c.InTail), c.Trait, percent(c.Elsewhere))
	}
}
