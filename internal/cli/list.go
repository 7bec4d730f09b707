package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rollout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(listCommand) }

var stateNames = []string{
	string(message.Creating), string(message.Healthy), string(message.Degraded), string(message.Recovering), string(message.Blocked), string(message.Disputed),
	string(message.Full), string(message.Deleting), string(message.Unknown),
}

func listCommand(g *globals) *cobra.Command {
	var states, labels []string
	var exposed, nearQuota bool
	among := func(names []string, state string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, state) })
	}
	cmd := &cobra.Command{
		Use: "list", Short: "List the clusters, with their state, generation, voters, mirrors and release",
		Example: "  requorum list\n  requorum list --state blocked,recovering -o json",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			for _, state := range states {
				if !among(stateNames, state) {
					return fleet.Refuse(fleet.Invalid, "%q is not one of %s", state, strings.Join(stateNames, ", "))
				}
			}
			if err := fleet.CheckSelectors(labels); err != nil {
				return err
			}
			view, err := client.Status(cmd.Context(), api.StatusRequest{Detail: true})
			if err != nil {
				return err
			}
			rows := []message.Summary{}
			for _, c := range sortedByName(view.Clusters) {
				if (len(states) == 0 || among(states, string(c.State))) && (!exposed || len(c.Exposed) > 0) && (!nearQuota || c.NearQuota) && c.Labels.Match(labels) {
					rows = append(rows, c)
				}
			}
			return g.print(cmd, rows, func(w io.Writer) {
				headings := []any{"NAME", "STATE", "GENERATION", "VOTERS", "SEEN", "MIRRORS", "EXPOSED TO", "SIZE", "RELEASE"}
				if slices.ContainsFunc(rows, func(c message.Summary) bool { return c.Standby != nil }) {
					headings = append(headings, "STANDBY LAG")
				}
				table := newColumns(w, headings...)
				for _, c := range rows {
					lag := "-"
					if c.Standby != nil {
						lag = rounded(c.Standby.Lag)
					}
					table.row([]any{c.Name, c.State, c.Generation, fmt.Sprintf("%d/%d", c.Voters, c.Members), rounded(c.Age) + " ago", c.Mirrors, orDash(firstFew(c.Exposed, 2)), partOf(c.Bytes, c.Quota), orDash(rollout.Names(c.Releases)), lag}[:len(headings)]...)
				}
				table.flush()
			})
		}),
	}
	cmd.Flags().StringSliceVar(&states, "state", nil, "only clusters in these `STATES`")
	cmd.Flags().StringSliceVarP(&labels, "label", "l", nil, "only clusters with all these `LABELS`, each KEY=VALUE or KEY")
	cmd.Flags().BoolVar(&exposed, "exposed", false, "only clusters that the loss of one machine, rack or zone with its disks would block")
	cmd.Flags().BoolVar(&nearQuota, "near-quota", false, "only clusters that have used over 80% of their quota")
	_ = cmd.RegisterFlagCompletionFunc("state", cobra.FixedCompletions(stateNames, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}
