package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// topEvery is longer than a status's, since each refresh asks every machine.
const topEvery = 3 * time.Second

func init() { register(topCommand) }

func topCommand(g *globals) *cobra.Command {
	var watch bool
	var rows int
	cmd := &cobra.Command{
		Use: "top [CLUSTER...]", Short: "Show the busiest and slowest clusters and machines",
		Long: "Show the calls of the last 5 to 20 seconds. A cluster's mean write is split into its wait in the member's queue, for the\n" +
			"leader's disk, for its peers and for the leader's mirrors. With -o json, every cluster and machine that had work is listed.",
		Example: "  requorum top\n  requorum top billing --watch\n  requorum top --rows 20", ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, operators *access.Client, args []string) error {
			if rows < 1 {
				return fleet.Refuse(fleet.Invalid, "--rows takes 1 or more, not %d", rows)
			}
			for _, name := range args {
				if _, err := access.Read(cmd.Context(), operators, api.GetRecord, fleet.ClusterName(name)); err != nil {
					return err
				}
			}
			operators.Steady()
			for tick := time.Tick(topEvery); ; {
				top, err := access.Read(cmd.Context(), operators, api.GetTop, rpc.None{})
				if err == nil {
					err = g.print(cmd, onlyClusters(top, args), func(w io.Writer) {
						var screen bytes.Buffer // one write, so that it does not flicker
						if watch && onTerminal(cmd.OutOrStdout()) {
							screen.WriteString(clearScreen)
						}
						showTop(&screen, onlyClusters(top, args), rows, len(args) > 0)
						_, _ = screen.WriteTo(w)
					})
				}
				if !watch || fleet.ReasonOf(err) != "" {
					return err
				} else if err != nil && cmd.Context().Err() == nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "%s  %v\nStill trying.\n", timestamp(time.Now()), err)
				}
				select {
				case <-cmd.Context().Done():
					return nil
				case <-tick:
				}
			}
		}),
	}
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "refresh every 3 seconds until interrupted")
	cmd.Flags().IntVarP(&rows, "rows", "n", 5, "how many rows each table has")
	return cmd
}

// onlyClusters leaves the named ones, if there are any, even those that are idle.
func onlyClusters(top client.Top, names []string) client.Top {
	if len(names) == 0 {
		return top
	}
	all := top.Clusters
	top.Clusters, top.Machines = nil, []client.MachineLoad{}
	for _, name := range names {
		load := client.ClusterLoad{Name: name}
		if i := slices.IndexFunc(all, func(c client.ClusterLoad) bool { return c.Name == name }); i >= 0 {
			load = all[i]
		}
		top.Clusters = append(top.Clusters, load)
	}
	return top
}

func showTop(w io.Writer, top client.Top, rows int, named bool) {
	var all client.Load
	for _, c := range top.Clusters {
		all.ReadsPerSecond += c.ReadsPerSecond
		all.WritesPerSecond += c.WritesPerSecond
		all.FailedPerSecond += c.FailedPerSecond
	}
	fmt.Fprintf(w, "In the %.0f s up to %s, %s had %s reads, %s writes and %s failed calls a second.\n", top.Seconds, timestamp(top.At),
		counted(len(top.Clusters), "cluster"), perSecond(all.ReadsPerSecond), perSecond(all.WritesPerSecond), perSecond(all.FailedPerSecond))
	if len(top.Unheard) > 0 {
		fmt.Fprintf(w, "That leaves out %s that did not answer: %s.\n", counted(len(top.Unheard), "machine"), firstFew(top.Unheard, namesShown))
	}
	if named {
		showClusterLoads(w, "CLUSTER", top.Clusters)
		return
	}
	showClusterLoads(w, "BUSIEST CLUSTERS", firstOf(top.Clusters, rows))
	showClusterLoads(w, "SLOWEST CLUSTERS", highest(top.Clusters, rows, func(c client.ClusterLoad) float64 { return max(c.WriteP99Seconds, c.ReadP99Seconds) }))
	showMachineLoads(w, "BUSIEST MACHINES", firstOf(top.Machines, rows))
	showMachineLoads(w, "SLOWEST MACHINES", highest(top.Machines, rows, func(m client.MachineLoad) float64 {
		return max(m.WriteP99Seconds, m.ReadP99Seconds, m.DiskSeconds)
	}))
}

func firstOf[T any](all []T, n int) []T { return all[:min(n, len(all))] }

func highest[T any](all []T, n int, by func(T) float64) []T {
	return firstOf(slices.SortedStableFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(by(b), by(a)) }), n)
}

func showClusterLoads(w io.Writer, title string, loads []client.ClusterLoad) {
	if len(loads) == 0 {
		return
	}
	fmt.Fprintln(w)
	table := newColumns(w, title, "READS/S", "WRITES/S", "FAILED/S", "READ P99", "WRITE P99", "MEAN WRITE", "QUEUE", "DISK", "PEERS", "MIRROR")
	for _, c := range loads {
		table.row(c.Name, perSecond(c.ReadsPerSecond), perSecond(c.WritesPerSecond), perSecond(c.FailedPerSecond), latency(c.ReadP99Seconds), latency(c.WriteP99Seconds),
			latency(c.WriteMeanSeconds), latency(c.QueueSeconds), latency(c.DiskSeconds), latency(c.PeersSeconds), latency(c.MirrorSeconds))
	}
	table.flush()
}

func showMachineLoads(w io.Writer, title string, loads []client.MachineLoad) {
	if len(loads) == 0 {
		return
	}
	fmt.Fprintln(w)
	table := newColumns(w, title, "ZONE", "CALLS/S", "ENTRIES/S", "READ P99", "WRITE P99", "DISK", "MIRRORS", "CPU BUSY", "DISK BUSY")
	for _, m := range loads {
		table.row(m.Name, m.Zone, perSecond(m.Calls()), perSecond(m.EntriesPerSecond), latency(m.ReadP99Seconds), latency(m.WriteP99Seconds), latency(m.DiskSeconds), latency(m.MirrorSeconds),
			share(m.CPUBusy), share(m.DiskBusy))
	}
	table.flush()
}

func share(part float64) string {
	if part == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%%", 100*part)
}

func perSecond(rate float64) string {
	if rate > 0 && rate < 10 {
		return fmt.Sprintf("%.1f", rate)
	}
	return fmt.Sprintf("%.0f", rate)
}

// latency is in milliseconds, so that a column can be compared at a glance.
func latency(seconds float64) string {
	switch ms := seconds * 1000; {
	case ms == 0:
		return "-"
	case ms < 100:
		return fmt.Sprintf("%.1fms", ms)
	default:
		return fmt.Sprintf("%.0fms", ms)
	}
}
