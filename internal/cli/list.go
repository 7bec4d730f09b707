package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

func init() { register(listCommand) }

var stateNames = []string{
	string(api.Creating), string(api.Healthy), string(api.Degraded), string(api.Recovering), string(api.Blocked), string(api.Disputed), string(api.Unknown),
}

func listCommand(g *globals) *cobra.Command {
	var states []string
	among := func(names []string, state string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, state) })
	}
	cmd := &cobra.Command{
		Use: "list", Short: "List the clusters, with their state, generation and voters",
		Example: "  requorum list\n  requorum list --state blocked,recovering -o json",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			for _, state := range states {
				if !among(stateNames, state) {
					return fleet.Refuse(fleet.Invalid, "%q is not one of %s", state, strings.Join(stateNames, ", "))
				}
			}
			view, err := client.Overview(cmd.Context())
			if err != nil {
				return err
			}
			rows := []api.Summary{}
			for _, c := range sortedByName(view.Clusters) {
				if len(states) == 0 || among(states, string(c.State)) {
					rows = append(rows, c)
				}
			}
			return g.print(cmd, rows, func(w io.Writer) {
				table := newColumns(w, "NAME", "STATE", "GENERATION", "VOTERS", "SEEN")
				for _, c := range rows {
					state := string(c.State)
					if c.NoSpace {
						state += " (over quota)"
					}
					table.row(c.Name, state, c.Generation, fmt.Sprintf("%d/%d", c.Voters, c.Members), rounded(c.Age)+" ago")
				}
				table.flush()
			})
		}),
	}
	cmd.Flags().StringSliceVar(&states, "state", nil, "only clusters in these `STATES`")
	_ = cmd.RegisterFlagCompletionFunc("state", cobra.FixedCompletions(stateNames, cobra.ShellCompDirectiveNoFileComp))
	return cmd
}
