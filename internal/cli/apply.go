package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/fleetfile"
)

func init() { register(applyCommand, deleteCommand, drainCommand, undrainCommand) }

func applyCommand(g *globals) *cobra.Command {
	var path string
	var dryRun bool
	cmd := &cobra.Command{
		Use: "apply -f FLEET", Short: "Create and resize clusters from a fleet file",
		Long: "Record a fleet file's clusters and its rebalance setting, and return; the operator does the rest.\n" +
			"A cluster that the file leaves out is left alone. The file's world, topology, lease and backups\n" +
			"are those that the fleet's processes were started with, and apply does not change them.",
		Example: "  requorum apply -f fleet.yaml --dry-run\n  requorum apply -f fleet.yaml && requorum status --watch",
		Args:    cobra.NoArgs,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			file, err := fleetfile.Load(path)
			if err != nil {
				return err
			}
			applied, err := client.Apply(cmd.Context(), api.ApplyRequest{Specs: file.Clusters, Rebalance: &file.Rebalance, DryRun: dryRun})
			if err != nil {
				return g.try(err, "list")
			}
			return g.print(cmd, applied, func(w io.Writer) {
				table := newColumns(w)
				line := func(label string, names []fleet.ClusterName) {
					if len(names) > 0 {
						table.row(label, len(names), firstFew(names, 2*namesShown))
					}
				}
				line("created", applied.Created)
				line("changed", applied.Changed)
				line("unchanged", applied.Unchanged)
				line("not in the file, left alone", applied.Unlisted)
				table.flush()
				if dryRun {
					fmt.Fprintln(w, "This was a dry run: nothing was changed.")
				} else if len(applied.Created)+len(applied.Changed) > 0 {
					fmt.Fprintf(w, "Follow it with: %s\n", g.command("status --watch"))
				}
			})
		}),
	}
	cmd.Flags().StringVarP(&path, "file", "f", "", "the `FLEET` file")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show what would change, and change nothing")
	_ = cmd.MarkFlagRequired("file")
	return cmd
}

func deleteCommand(g *globals) *cobra.Command {
	var destroy bool
	cmd := &cobra.Command{
		Use: "delete CLUSTER --destroy-data", Short: "Delete a cluster and its volumes",
		Long:    "Stop a cluster's members, and destroy its volumes and certificates. This can't be undone.",
		Example: "  requorum delete shop-12 --destroy-data",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			name := fleet.ClusterName(args[0])
			history, err := access.Read(cmd.Context(), client, api.GetHistory, name)
			if err != nil {
				return err
			}
			if !destroy {
				refusal := fleet.Refuse(fleet.Mismatch, "deleting %s destroys its %s for good, so it needs --destroy-data", name, counted(len(history.Record.Members), "volume"))
				return g.try(refusal, "delete %s --destroy-data", name)
			}
			req := api.DeleteRequest{Cluster: name, UID: history.Record.UID}
			if _, err := access.Change(cmd.Context(), client, api.Delete, req); err != nil {
				return g.try(err, "explain %s", name)
			}
			return g.print(cmd, req, func(w io.Writer) {
				fmt.Fprintf(w, "Deleting %s. It is done when it has left: %s\n", name, g.command("list"))
			})
		}),
	}
	cmd.Flags().BoolVar(&destroy, "destroy-data", false, "confirm that the cluster's data is to be destroyed")
	return cmd
}

func drainCommand(g *globals) *cobra.Command {
	return g.drainOrUndrain(false, &cobra.Command{
		Use: "drain MACHINE...", Short: "Move every member off a machine, and keep it empty",
		Long: "Replace each of a machine's members with one elsewhere, which catches up before the old one leaves.\n" +
			"It returns at once; status counts the volumes that are left.",
		Example: "  requorum drain z0r1m2",
	})
}

func undrainCommand(g *globals) *cobra.Command {
	return g.drainOrUndrain(true, &cobra.Command{
		Use: "undrain MACHINE...", Short: "Let a drained machine take members again", Example: "  requorum undrain z0r1m2",
	})
}

func (g *globals) drainOrUndrain(undo bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.ValidArgsFunction = g.complete(func(view api.Overview) (names []string) {
		for _, m := range view.Machines {
			names = append(names, string(m.ID))
		}
		return names
	})
	cmd.RunE = g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
		req := api.DrainRequest{Undo: undo}
		for _, name := range args {
			req.Machines = append(req.Machines, fleet.MachineID(name))
		}
		if _, err := access.Change(cmd.Context(), client, api.Drain, req); err != nil {
			return g.try(err, "status")
		}
		return g.print(cmd, req, func(w io.Writer) {
			if names := firstFew(args, len(args)); undo {
				fmt.Fprintf(w, "%s may take members again.\n", names)
			} else {
				fmt.Fprintf(w, "Draining %s. Follow it with: %s\n", names, g.command("status --watch"))
			}
		})
	})
	return cmd
}
