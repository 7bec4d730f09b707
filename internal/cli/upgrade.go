package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(upgradeCommand) }

func upgradeCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{Use: "upgrade", Short: "See how far an upgrade has come, and finish it", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(upgradeStatusCommand(g), upgradeFinishCommand(g))
	return cmd
}

func upgradeStatusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "List the parts that still run the last release", Args: cobra.NoArgs,
		Example: "  requorum upgrade status",
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			u, err := access.Await(cmd.Context(), client, api.GetUpgrade, rpc.None{})
			if err != nil {
				return operatorsFirst(err)
			}
			return g.print(cmd, u, func(w io.Writer) {
				if u.Due { // no full stop may follow a command
					fmt.Fprintf(w, "The fleet's version is %s\n", g.describeUpgrade(u))
					return
				}
				fmt.Fprintf(w, "The fleet's version is %s.\n", g.describeUpgrade(u))
				if len(u.Older)+len(u.Silent) == 0 {
					return
				}
				fmt.Fprintln(w)
				table := newColumns(w)
				table.row("PART", "NAME", "STATE")
				for _, part := range u.Older {
					table.row(part.Kind, oneLine(part.Name), "runs an older release")
				}
				for _, part := range u.Silent {
					table.row(part.Kind, oneLine(part.Name), "does not answer")
				}
				table.flush()
			})
		}),
	}
}

func upgradeFinishCommand(g *globals) *cobra.Command {
	req := api.FinishRequest{To: fleet.NewestVersion, Present: true}
	cmd := &cobra.Command{
		Use: "finish [--confirm-stopped]", Short: "Raise the fleet's version, which ends the way back to the last release", Args: cobra.NoArgs,
		Long: "Raise the fleet's version to this program's release. That turns on whatever the last release could not read or obey,\n" +
			"so the fleet can't go back afterwards. It also ends a rollout.\nIt exits 3, and names them, while some parts run the last release or don't answer.",
		Example: "  requorum upgrade finish",
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			u, err := access.Change(cmd.Context(), client, api.FinishUpgrade, req)
			if err != nil {
				return g.try(operatorsFirst(err), "upgrade status")
			}
			return g.print(cmd, u, func(w io.Writer) {
				fmt.Fprintf(w, "The fleet's version is %s. No earlier release can run in it.\n", u.FleetVersion)
				if len(u.Silent) > 0 {
					fmt.Fprintf(w, "Install it on these before they return: %s\n", oneLine(firstFew(partNames(u.Silent), len(u.Silent))))
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&req.ConfirmedStopped, "confirm-stopped", false, "you know that the parts which don't answer are off")
	return cmd
}

// operatorsFirst explains why no operator has the call.
func operatorsFirst(err error) error {
	if errors.Is(err, rpc.ErrNoSuchCall) {
		return fleet.Refuse(fleet.Mismatch, "every operator that answers runs release 0.1 or older, so upgrade the operators first: %v", err)
	}
	return err
}

// describeUpgrade gives the fleet's version, and what it waits for if it is behind.
func (g *globals) describeUpgrade(u api.Upgrade) string {
	switch {
	case u.Due:
		return fmt.Sprintf("%s, and every part runs %s. To finish the upgrade, which ends the way back: %s", u.FleetVersion, u.Release, g.command("upgrade finish"))
	case len(u.Older) > 0:
		return fmt.Sprintf("%s, and these have yet to run %s: %s", u.FleetVersion, u.Release, oneLine(firstFew(partNames(u.Older), namesShown)))
	case len(u.Silent) > 0:
		return fmt.Sprintf("%s, and these have not said whether they run %s: %s", u.FleetVersion, u.Release, oneLine(firstFew(partNames(u.Silent), namesShown)))
	}
	return u.FleetVersion.String()
}

func partNames(parts []api.Part) (names []string) {
	for _, part := range parts {
		names = append(names, part.String())
	}
	return names
}
