package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/control/ledger"
	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(reportCommand, auditCommand) }

// reviewEach applies a review to the histories of the named clusters, or of all.
func reviewEach[T any](cmd *cobra.Command, client *access.Client, named []string, f func(api.History) []T) ([]T, error) {
	names, err := choose(cmd.Context(), client, named, everyCluster)
	if err != nil {
		return nil, err
	}
	lists, err := forEach(cmd, names, func(ctx context.Context, name fleet.ClusterName) ([]T, error) {
		history, err := access.Read(ctx, client, api.GetHistory, name)
		if len(named) == 0 && fleet.ReasonOf(err) == fleet.NotFound {
			return nil, nil // deleted since it was listed
		}
		return f(history), err
	})
	return append([]T{}, slices.Concat(lists...)...), err
}

func reportCommand(g *globals) *cobra.Command {
	var since time.Duration
	cmd := &cobra.Command{
		Use: "report [CLUSTER...]", Short: "Show each tenant's downtime, source and loss, and who approved it",
		Long: "List each time that a cluster needed a new generation, or served no client for 5 s or more. Downtime\n" +
			"runs from when its last member stopped serving, which can be 2 s after its clients saw the fault.",
		Example: "  requorum report --since 24h\n  requorum report billing -o json", ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			if since < 0 {
				return fleet.Refuse(fleet.Invalid, "--since counts back from now, and can't be negative")
			}
			outages, err := reviewEach(cmd, client, args, review.Outages)
			if err != nil {
				return err
			}
			outages = slices.DeleteFunc(outages, func(o review.Outage) bool {
				return since > 0 && !o.Ongoing && time.Since(o.DownAt) > since && time.Since(o.UpAt) > since
			})
			return g.print(cmd, outages, func(w io.Writer) { showOutages(w, outages) })
		}),
	}
	cmd.Flags().DurationVar(&since, "since", 0, "only outages within this long before now (default: all)")
	return cmd
}

func showOutages(w io.Writer, outages []review.Outage) {
	if len(outages) == 0 {
		fmt.Fprintln(w, "No outage is on record.")
		return
	}
	var ongoing, overridden, undated int
	var longest time.Duration
	table := newColumns(w, "CLUSTER", "DOWN AT", "DOWNTIME", "GENERATION", "PATH", "SOURCE", "LOSS", "APPROVED BY")
	for _, o := range outages {
		at, downtime, loss, approver := "-", "not on record", "none", "-"
		if !o.DownAt.IsZero() {
			at = timestamp(o.DownAt)
		}
		if o.StartUnknown {
			undated, at, downtime = undated+1, at+"?", "unknown"
		}
		if o.Ongoing {
			ongoing, downtime, loss = ongoing+1, "still down", "-"
		} else if !o.UpAt.IsZero() && !o.StartUnknown {
			longest, downtime = max(longest, o.UpAt.Sub(o.DownAt)), rounded(o.UpAt.Sub(o.DownAt))
		}
		if given := o.Override; given != nil {
			overridden++
			loss = fmt.Sprintf("after revision %d: %s", given.Block.GuaranteedRevision, describeLoss(given.Block))
			approver = given.By + ": " + given.Reason
		}
		generation := fmt.Sprintf("%d to %s", o.From, orDash(o.To))
		if o.From == o.To {
			generation = fmt.Sprint("still ", o.From)
		}
		table.row(o.Cluster, at, downtime, generation, orDash(o.Path), orDash(sourceOf(fleet.Origin{Source: o.Source, Backup: o.Backup})), loss, approver)
	}
	table.flush()
	fmt.Fprintf(w, "\n%s: %d over, %d still down, %d with an override.", counted(len(outages), "outage"), len(outages)-ongoing, ongoing, overridden)
	if longest > 0 {
		fmt.Fprintf(w, " The longest that is over took %s.", rounded(longest))
	}
	fmt.Fprintln(w)
	if undated > 0 {
		fmt.Fprintln(w, "A time with a question mark is a guess, since no operator heard when most of that cluster's members stopped. That outage may have been much longer.")
	}
}

func auditCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "audit [CLUSTER...]", Short: "Judge every generation again from its recorded evidence",
		Long: "Fetch the record of each generation, and reach its verdict again here, from the evidence in it.\n" +
			"It exits 1 if one does not follow from its evidence.",
		Example: "  requorum audit\n  requorum audit billing -o json", ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			overrides, err := access.Read(cmd.Context(), client, api.ListOverrides, rpc.None{})
			if err != nil {
				return err
			}
			var rebuilds []time.Time
			for _, o := range overrides {
				if o.Cluster == ledger.OverrideOfLedger {
					rebuilds = append(rebuilds, o.At)
				}
			}
			findings, err := reviewEach(cmd, client, args, func(h api.History) []review.Finding { return review.Audit(h, rebuilds...) })
			if err != nil {
				return err
			}
			wrong := slices.DeleteFunc(slices.Clone(findings), func(f review.Finding) bool { return f.Problem == "" })
			err = g.print(cmd, findings, func(w io.Writer) {
				kinds := map[string]int{}
				for _, f := range findings {
					kinds[f.Kind]++
					if f.Kind == review.Lost {
						fmt.Fprintf(w, "%s, generation %d: not checked, since its evidence was lost with the ledger\n", f.Cluster, f.Generation)
					}
					if f.Kind == review.Contested {
						fmt.Fprintf(w, "%s, generation %d: not checked, since it was reserved for an heir, and no copy that was read shows that it began\n", f.Cluster, f.Generation)
					}
				}
				for _, f := range wrong {
					fmt.Fprintf(w, "%s, generation %d: %s\n", f.Cluster, f.Generation, oneLine(f.Problem))
				}
				checked := len(findings) - kinds[review.Lost] - kinds[review.Contested]
				fmt.Fprintf(w, "Generations that follow from their evidence: %d of %d (%s, %s, %s).\n", checked-len(wrong), checked,
					counted(kinds["creation"], "creation"), counted(kinds["recovery"], "recovery"), counted(kinds["override"], "override"))
			})
			if len(wrong) > 0 {
				return advisedError{fmt.Errorf("%s failed the audit", counted(len(wrong), "generation")), g.command("explain %s -o json", wrong[0].Cluster)}
			}
			return err
		}),
	}
}
