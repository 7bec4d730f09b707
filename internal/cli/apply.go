package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
)

func init() { register(applyCommand, drainCommand, undrainCommand) }

func applyCommand(g *globals) *cobra.Command {
	var path string
	var dryRun, wait bool
	var timeout time.Duration
	cmd := &cobra.Command{
		Use: "apply -f FLEET", Short: "Create and resize clusters from a fleet file",
		Long: "Record a fleet file's clusters and its rebalance and mirror settings, and return; the operator does the rest.\n" +
			"A cluster or setting that the file leaves out stays as it is. The other fields are those that the fleet's\n" +
			"processes were started with: apply refuses a file that gives one of them another value.",
		Example: "  requorum apply -f fleet.yaml --dry-run\n  echo 'clusters: [{name: billing}]' | requorum apply -f - --wait",
		Args:    cobra.NoArgs,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			file, stated, err := loadChange(cmd.InOrStdin(), path)
			if err != nil {
				return err
			}
			unchecked, err := g.checkFixed(cmd.Context(), client, stated)
			if err != nil {
				return err
			}
			applied, err := client.Apply(cmd.Context(), api.ApplyRequest{Specs: file.Clusters, Rebalance: file.Rebalance, Mirror: file.StatedMirror(), SuspectAfter: file.SuspectAfter, DryRun: dryRun})
			if err != nil {
				return g.try(err, "list")
			}
			if len(unchecked) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "Ignored, since apply neither changes nor can check them from this directory: %s.\n", firstFew(unchecked, len(unchecked)))
			}
			err = g.print(cmd, applied, func(w io.Writer) {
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
				line("layout ignored: it places only a new cluster", applied.LayoutIgnored)
				table.flush()
				showFieldChanges(w, applied.Fields)
				g.showInherited(w, applied.Inherited)
				if dryRun {
					fmt.Fprintln(w, "This was a dry run: nothing was changed.")
				} else if !wait && len(applied.Created)+len(applied.Changed) > 0 {
					fmt.Fprintf(w, "Follow it with: %s\n", g.command("status --watch"))
				}
			})
			if err != nil || !wait || dryRun {
				return err
			}
			return g.try(awaitHealthy(cmd.Context(), client, file.Clusters, timeout), "status")
		}),
	}
	cmd.Flags().StringVarP(&path, "file", "f", "", "the `FLEET` file, or - for standard input")
	cmd.Flags().BoolVar(&wait, "wait", false, "return only when every cluster in the file is healthy, at the size that it asks for")
	cmd.Flags().DurationVar(&timeout, "timeout", 30*time.Minute, "how long --wait waits")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "show what would change, and change nothing")
	_ = cmd.MarkFlagRequired("file")
	return cmd
}

func loadChange(stdin io.Reader, path string) (*fleetfile.File, fleetfile.Fixed, error) {
	read := fleetfile.ReadFile
	if path == "-" {
		path, read = "standard input", func(string) ([]byte, error) { return io.ReadAll(io.LimitReader(stdin, fleetfile.MaxBytes+1)) }
	}
	text, err := read(path)
	if err != nil {
		return nil, nil, err
	}
	return fleetfile.ParseChange(path, text)
}

func awaitHealthy(ctx context.Context, client *access.Client, specs []fleet.Spec, timeout time.Duration) error {
	const lookEvery = 500 * time.Millisecond
	for deadline := time.Now().Add(timeout); ctx.Err() == nil; time.Sleep(lookEvery) {
		view, unseen := client.Overview(ctx)
		voters := map[fleet.ClusterName]int{}
		for _, c := range view.Clusters {
			if c.State == message.Healthy {
				voters[c.Name] = c.Voters
			}
		}
		var waiting []fleet.ClusterName
		for _, spec := range specs {
			if voters[spec.Name] != spec.Members {
				waiting = append(waiting, spec.Name)
			}
		}
		if len(waiting) == 0 {
			return nil
		} else if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("the file was applied, and after %s these are not yet healthy: %s", timeout, firstFew(waiting, namesShown)), unseen)
		}
	}
	return context.Cause(ctx)
}

func (g *globals) showInherited(w io.Writer, all []api.Inherited) {
	if len(all) == 0 {
		return
	}
	fmt.Fprintf(w, "\nBLOCKED: the backup store has another fleet's data for %s. Once that fleet is off for good, restore each:\n", counted(len(all), "cluster"))
	for _, c := range all {
		fmt.Fprintf(w, "  %s\n", g.command("%s", c.Restore))
	}
	fmt.Fprintf(w, "Or restore all that the store has: %s\n", g.command(restoreAllArguments))
}

// showFieldChanges has one row for all the clusters that change alike.
func showFieldChanges(w io.Writer, fields []api.FieldChange) {
	if len(fields) == 0 {
		return
	}
	var kinds []api.FieldChange
	subjects := map[api.FieldChange][]fleet.ClusterName{}
	for _, f := range fields {
		kind := api.FieldChange{Field: f.Field, From: f.From, To: f.To}
		if subjects[kind] == nil {
			kinds = append(kinds, kind)
		}
		subjects[kind] = append(subjects[kind], cmp.Or(f.Cluster, "the fleet"))
	}
	fmt.Fprintln(w)
	table := newColumns(w, "FIELD", "FROM", "TO", "OF")
	for _, kind := range kinds {
		table.row(kind.Field, kind.From, kind.To, firstFew(subjects[kind], 2*namesShown))
	}
	table.flush()
}

func drainCommand(g *globals) *cobra.Command {
	return g.drainOrUndrain(false, &cobra.Command{
		Use: "drain PLACE...", Short: "Move every member off a machine, rack or zone, and keep it empty",
		Long: "Replace each of a machine's members with one elsewhere, which catches up before the old one leaves.\n" +
			"It returns at once; status counts the volumes that are left.",
		Example: "  requorum drain z0r1m2",
	})
}

func undrainCommand(g *globals) *cobra.Command {
	return g.drainOrUndrain(true, &cobra.Command{
		Use: "undrain PLACE...", Short: "Let a drained machine take members again", Example: "  requorum undrain z0r1m2",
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
		view, err := client.Overview(cmd.Context())
		if err != nil {
			return err
		}
		if view.SchedulerSilent && len(view.Machines) == 0 {
			return g.try(fleet.Refuse(fleet.Busy, "%s has yet to get the list of machines", view.Operator), "status")
		}
		places := map[fleet.MachineID]bool{}
		for _, place := range args {
			before := len(req.Machines)
			for _, m := range view.Machines {
				for _, around := range []fleet.Place{m.Zone.Place(), m.Site().RackPlace()} {
					if around.Is(place) {
						req.Machines, places[around.AllMachines()] = append(req.Machines, m.ID), true
						break
					}
				}
			}
			if len(req.Machines) == before {
				req.Machines = append(req.Machines, fleet.MachineID(place))
			}
		}
		whole := api.DrainRequest{Machines: append(slices.Sorted(maps.Keys(places)), req.Machines...), Undo: undo}
		drained, err := access.Change(cmd.Context(), client, api.Drain, whole)
		if err != nil {
			return g.try(err, "status")
		}
		return g.print(cmd, req, func(w io.Writer) {
			if names := firstFew(args, len(args)); undo {
				fmt.Fprintf(w, "%s may take members again.\n", names)
			} else {
				fmt.Fprintf(w, "Draining %s. Follow it with: %s\n", names, g.command("status --watch"))
			}
			if len(drained.Uploading) > 0 {
				fmt.Fprintf(w, "What is kept for salvage goes to the backup store: %s.\n", nameAll(drained.Uploading))
			}
		})
	})
	return cmd
}
