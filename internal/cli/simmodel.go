package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/modelled"
	"requorum/internal/lab/sim/sockets"
)

func modelCommand(g *globals) *cobra.Command {
	var o modelled.Options
	var keep bool
	cmd := &cobra.Command{
		Use: "model", Short: "Time a zone loss on real operators and a modelled fleet", Args: cobra.NoArgs,
		Long: "Run three real operators, with their ledger, on modelled agents, members and volumes. The\n" +
			"scheduler has the reference world's delays, and its rates grow with the fleet. After measuring\n" +
			"the healthy fleet it kills z0 and op0, which takes the quorum of 15% of the clusters.\n\n" +
			"The members hold no data and serve no clients, so this says nothing about safety.",
		Example: "  taskset -c 8-31 requorum sim model --clusters 40000 --operator-cpus 0-7",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Binary, err = os.Executable(); err != nil {
				return err
			}
			if o.Dir, err = os.MkdirTemp("", "requorum-model-"); err != nil {
				return err
			}
			o.Progress = func(line string) { fmt.Fprintln(cmd.ErrOrStderr(), line) }
			if keep {
				o.Progress("the operators' logs are in " + o.Dir)
			} else {
				defer os.RemoveAll(o.Dir)
			}
			// The model's own listeners would log each connection that an operator gives up on.
			slog.SetDefault(slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelError})))
			// A model that stops for its own garbage makes its agents late.
			debug.SetGCPercent(300)
			r, err := modelled.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			if r.Recovered < r.LostQuorum {
				err = fmt.Errorf("%d clusters were not writable after %s", r.LostQuorum-r.Recovered, o.Patience)
			}
			return errors.Join(err, g.print(cmd, r, func(w io.Writer) { printModelled(w, r) }))
		},
	}
	f := cmd.Flags()
	f.IntVar(&o.Clusters, "clusters", 4000, "how many clusters")
	f.IntVar(&o.Machines, "machines", 0, "how many machines (default: one for every four clusters)")
	f.Uint64Var(&o.Seed, "seed", 1, "draws the placement and the scheduler's delays")
	f.DurationVar(&o.Steady, "steady", 20*time.Second, "how long to measure the healthy fleet")
	f.DurationVar(&o.Patience, "patience", 3*time.Minute, "how long to wait for the start, and for the recovery")
	f.DurationVar(&o.RoundTrip, "round-trip", 0, "how much longer each call between an operator and a machine takes")
	f.DurationVar(&o.Ragged, "ragged", 0, "the time over which the zone's racks die, one by one")
	f.StringArrayVar(&o.OperatorFlags, "operator-flag", nil, "a `FLAG` to pass to each operator")
	f.StringVar(&o.OperatorCPUs, "operator-cpus", "", "the processors that the operators share, as a `LIST` for taskset")
	f.StringVar(&o.Profiles, "profiles", "", "a `DIR` for Go's profiles of the operators, at rest and in the recovery")
	f.DurationVar(&o.ProfileFor, "profile-for", 5*time.Second, "how long after the fault those go on")
	f.BoolVar(&keep, "keep", false, "keep the operators' logs and state")
	return cmd
}

func socketsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "sockets", Short: "Hold some of a modelled fleet's sockets", Args: cobra.NoArgs, Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return sockets.Hold(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}

func printModelled(w io.Writer, r modelled.Result) {
	at := func(seconds *float64) string {
		if seconds == nil {
			return "never"
		}
		return fmt.Sprintf("%.2f s", *seconds)
	}
	fmt.Fprintf(w, "Modelled: %d clusters on %d machines, seed %d. The operators and their ledger are real.\n\n", r.Clusters, r.Machines, r.Seed)
	table := newColumns(w)
	table.row("start", fmt.Sprintf("%.0f s", r.Start))
	table.row("cores", fmt.Sprintf("%d for the operators, who used %.1f in the recovery (%.1f core-seconds); the model itself used %.1f while healthy", r.Cores, r.RecoveryCores, r.RecoveryCoreSeconds, r.ModelCores))
	table.row("busiest operator, healthy", fmt.Sprintf("%.2f cores, %d MB, view age p99 %.2f s", r.OperatorCores, r.OperatorBytes/1e6, r.ViewAgeP99))
	table.row("slowest call, healthy", fmt.Sprintf("status %.2f s, explain %.2f s", r.Status, r.Explain))
	table.row("clusters", fmt.Sprintf("%d lost quorum, %d recovered (%d hot), %d forced that had kept it", r.LostQuorum, r.Recovered, r.Hot, r.Forced))
	table.row("scheduler", fmt.Sprintf("%d calls, %d refused", r.SchedulerCalls, r.SchedulerRefusals))
	table.row("time to writable, modelled", fmt.Sprintf("p50 %s, p99 %s, max %s", at(r.P50), at(r.P99), at(r.Max)))
	b := r.Burst
	table.row("until then, reports to one operator", fmt.Sprintf("%d, and %d in the busiest 150 ms", b.Reports, b.PeakReports))
	table.row("operators' memory", fmt.Sprintf("%d MB allocated by both; one grew by %d MB", b.AllocatedBytes/1e6, b.GrownBytes/1e6))
	table.row("rejoins begun", fmt.Sprint(b.EarlyRejoins))
	table.row("sent to dead machines", fmt.Sprintf("%d KB", b.BytesToDead/1e3))
	traffic := func(by string, calls map[string]modelled.Traffic) {
		for _, path := range slices.Sorted(maps.Keys(calls)) {
			table.row(by+" "+path, fmt.Sprintf("%d calls, %d KB", calls[path].Calls, calls[path].Bytes/1e3))
		}
	}
	traffic("operators'", b.Calls)
	traffic("machines'", b.Passed)
	table.flush()
	fmt.Fprintln(w)
	report.PhasesText(w, "lost quorum", r.Phases)
}
