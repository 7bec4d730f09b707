package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(overrideCommand, overridesCommand) }

func overrideCommand(g *globals) *cobra.Command {
	var (
		req      message.OverrideRequest
		file     string
		accepted bool
	)
	cmd := &cobra.Command{
		Use:   "override {CLUSTER --plan ID | -f PLANS} --accept-data-loss --reason TEXT",
		Short: "Recover a blocked cluster without a majority, and accept the loss",
		Long: "Record that you accept the loss in a plan, in the name on your certificate. The operator then\n" +
			"carries it out. It is refused if the evidence is no longer what the plan showed.\n\n" +
			"The members that are given up may be alive. Unless a majority can be sealed, the operator first\n" +
			"waits out their permission to serve. Where that would not stop them, the plan says so, and the override needs\n" +
			"--confirm-stopped: your word that they are off, and not just paused. If that is not true, two\n" +
			"copies can take writes. Where clocks run through a pause, it also ends the wait.\n\n" +
			"Every lease of the tenant's ends, with its keys. Until the longest could have run out, leases and locks are\n" +
			"refused, so that none has two holders. The override is withdrawn if the cluster serves first.",
		Example: "  requorum override billing --plan 4f9a1c07 --accept-data-loss --reason 'z0 burned down'\n" +
			"  requorum plan --blocked > plans.yaml   # then review it\n" +
			"  requorum override -f plans.yaml --accept-data-loss --reason 'z0 burned down'",
		Args: oneClusterUnless("file"), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			if !accepted {
				return fleet.Refuse(fleet.Invalid, "an override can lose acknowledged writes, so it needs --accept-data-loss")
			}
			if err := req.Check(); err != nil {
				return err
			}
			if file != "" {
				return g.overrideMany(cmd, client, file, req)
			}
			req.Cluster = fleet.ClusterName(args[0])
			given, err := access.Change(cmd.Context(), client, api.GiveOverride, req)
			if err != nil {
				return g.try(err, "plan %s", req.Cluster)
			}
			return g.print(cmd, given, func(w io.Writer) {
				fmt.Fprintf(w, "Recorded the override of %s by %s.\nIt keeps %s, and loses %s.\n%s\nFollow it with: %s\n",
					given.Cluster, oneLine(given.By), keeps(given.Block.Guaranteed.Index, given.Block.GuaranteedRevision),
					describeLoss(given.Block), describeLeaseWait(given), g.command("explain %s", given.Cluster))
				if look, err := client.Assess(cmd.Context(), given.Cluster); err == nil && look.LacksMachines {
					fmt.Fprintln(w, lacksMachines)
				}
				if history, err := access.Read(cmd.Context(), client, api.GetHistory, given.Cluster); err == nil {
					for _, command := range g.resumeCommands(cmd.Context(), client, given.Cluster, history.Record.Pause) {
						fmt.Fprintf(w, "It is paused, so the override is carried out only when that ends: %s\n", command)
					}
				}
			})
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&req.Plan, "plan", "", "the `ID` that requorum plan showed")
	flags.StringVarP(&file, "file", "f", "", "a reviewed file of `PLANS` from requorum plan --blocked")
	flags.BoolVar(&accepted, "accept-data-loss", false, "accept that acknowledged writes may be lost")
	flags.StringVar(&req.Reason, "reason", "", "the `TEXT` that is kept with the override for good")
	flags.BoolVar(&req.ConfirmedStopped, "confirm-stopped", false, "you know that the missing members are off, and not just paused")
	flags.BoolVar(&req.AcceptDamage, "accept-damage", false, "the only copy left fails its checksums: serve it as it is")
	addRevokeFlag(cmd, &req.RevokeLeases)
	cmd.MarkFlagsOneRequired("plan", "file")
	cmd.MarkFlagsMutuallyExclusive("plan", "file")
	cmd.MarkFlagsMutuallyExclusive("confirm-stopped", "file") // the file says it for each cluster
	cmd.MarkFlagsMutuallyExclusive("accept-damage", "file")
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}

// overrideResult is what became of one plan in a file.
type overrideResult struct {
	Cluster  fleet.ClusterName `json:"cluster"`
	Plan     string            `json:"plan"`
	Recorded bool              `json:"recorded"`
	Error    string            `json:"error,omitempty"`

	refused bool
}

// adviceForFile replaces advice to add a flag that -f does not go with.
var adviceForFile = strings.NewReplacer(
	"add --confirm-stopped", "set its confirmStopped to true in the file", "add --accept-damage", "override it by itself, with --accept-damage")

// overrideMany judges each plan by itself: one cluster's new evidence does not hold up the others.
func (g *globals) overrideMany(cmd *cobra.Command, client *access.Client, file string, common message.OverrideRequest) error {
	requests, err := readPlanFile(file)
	if err != nil {
		return err
	}
	results, err := forEach(cmd, requests, func(ctx context.Context, req message.OverrideRequest) (overrideResult, error) {
		req.Reason, req.RevokeLeases = common.Reason, common.RevokeLeases
		_, err := access.Change(ctx, client, api.GiveOverride, req)
		result := overrideResult{Cluster: req.Cluster, Plan: req.Plan, Recorded: err == nil, refused: fleet.ReasonOf(err) != ""}
		if fleet.ReasonOf(err) == fleet.Denied || errors.Is(err, access.ErrNoOperator) {
			return result, err
		} else if err != nil {
			result.Error = adviceForFile.Replace(err.Error())
		}
		return result, nil
	})
	if fleet.ReasonOf(err) != "" {
		return err
	} else if err != nil {
		return advisedError{err, g.command("overrides") + " to see which were recorded"}
	}
	var refused, failed int
	for _, r := range results {
		if r.refused {
			refused++
		} else if !r.Recorded {
			failed++
		}
	}
	err = g.print(cmd, results, func(w io.Writer) {
		table := newColumns(w, "CLUSTER", "PLAN", "RESULT")
		for _, r := range results {
			if r.Recorded {
				r.Error = "recorded"
			}
			table.row(r.Cluster, r.Plan, r.Error)
		}
		table.flush()
	})
	switch {
	case failed > 0:
		return advisedError{fmt.Errorf("%d of %s got no answer", failed, counted(len(results), "override")), g.command("overrides") + " to see which were recorded"}
	case refused > 0:
		return g.try(fleet.Refuse(fleet.Mismatch, "refused %d of %s, and recorded the rest", refused, counted(len(results), "override")), "plan --blocked")
	}
	return err
}

func overridesCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "overrides", Short: "List every override ever given, and what became of it",
		Example: "  requorum overrides -o json",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			all, err := access.Read(cmd.Context(), client, api.ListOverrides, rpc.None{})
			if err != nil {
				return err
			}
			return g.print(cmd, append([]fleet.Override{}, all...), func(w io.Writer) {
				if len(all) == 0 {
					fmt.Fprintln(w, "No override has been given.")
					return
				}
				table := newColumns(w, "AT", "CLUSTER", "PLAN", "BY", "OUTCOME", "LOSES", "REASON")
				for _, o := range all {
					loses := describeLoss(o.Block)
					switch o.Outcome {
					case fleet.Lapsed:
						loses = "nothing"
					case fleet.Replaced:
						loses = "only what the override that replaced it does"
					case fleet.Pending, fleet.Untraced:
						loses = "if carried out, " + loses
					case fleet.CarriedOut:
					}
					table.row(timestamp(o.At), o.Cluster, o.Plan, o.By, o.Outcome, loses, o.Reason)
				}
				table.flush()
			})
		}),
	}
}
