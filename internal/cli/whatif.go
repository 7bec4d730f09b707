package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

func init() { register(whatIfCommand) }

func whatIfCommand(g *globals) *cobra.Command {
	var req api.WhatIfRequest
	cmd := &cobra.Command{
		Use: "whatif --lose PLACE", Short: "Show what losing a zone, rack or machine would do",
		Long: "Show which clusters would lose quorum, which would be blocked, and the room that the other machines\n" +
			"would need. Machines that are silent now count as lost too. Nothing changes.",
		Example: "  requorum whatif --lose z0\n  requorum whatif --lose z0r1,z2r0 --with-volumes -o json",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			f, err := access.Read(cmd.Context(), client, api.WhatIf, req)
			if err != nil {
				return err
			}
			return g.print(cmd, f, func(w io.Writer) {
				fmt.Fprintf(w, "Losing %s (%s):\n\n", firstFew(req.Lose, len(req.Lose)), counted(f.Machines, "machine"))
				table := newColumns(w)
				outcome := func(label string, names []fleet.ClusterName) {
					table.row(label, len(names), firstFew(names, 2*namesShown))
				}
				outcome("lose quorum, and are blocked", f.Blocked)
				outcome("lose quorum, and recover by themselves", f.Recover)
				outcome("lose members, and stay writable", f.Degraded)
				table.row("lose nothing", f.Unaffected)
				table.flush()
				fmt.Fprintf(w, "\n%s would need another machine, and there is room for %d", counted(f.RoomNeeded, "member"), f.Room)
				if f.RoomNeeded > f.Room {
					fmt.Fprintf(w, ": %d too few", f.RoomNeeded-f.Room)
				}
				fmt.Fprintln(w, ".")
			})
		}),
	}
	cmd.Flags().StringSliceVar(&req.Lose, "lose", nil, "the zones, racks or machines that die, as `PLACE`,PLACE,...")
	cmd.Flags().BoolVar(&req.WithVolumes, "with-volumes", false, "their volumes are destroyed too")
	_ = cmd.MarkFlagRequired("lose")
	return cmd
}
