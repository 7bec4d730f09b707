package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"requorum/internal/cli/access"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func init() { register(salvageCommand) }

func salvageCommand(g *globals) *cobra.Command {
	var only string
	var list bool
	cmd := &cobra.Command{
		Use:   "salvage CLUSTER",
		Short: "Export the writes that an override lost, from volumes that have come back",
		Long: "Print the writes that an override lost, in their order, as one JSON object a line. They come from\n" +
			"the freshest of the volumes and mirrors that it gave up on and that are in reach now. For a cluster\n" +
			"that is blocked with no volume left, they are all that its mirrors hold. The cluster itself is\n" +
			"not changed: what to put back is the tenant's choice.",
		Example: "  requorum salvage billing > lost.jsonl\n  requorum salvage billing --list",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			name := fleet.ClusterName(args[0])
			kept, err := access.Change(cmd.Context(), client, api.ListKept, name)
			if err != nil {
				return err
			}
			if list {
				return g.print(cmd, kept, func(w io.Writer) { printKept(w, name, kept) })
			}
			if len(kept) == 0 {
				return g.try(fleet.Refuse(fleet.NotFound, "no override has given up on a volume of %s", name), "overrides")
			}
			if only != "" {
				if kept = slices.DeleteFunc(kept, func(k api.KeptVolume) bool { return string(k.Volume) != only }); len(kept) == 0 {
					return g.try(fleet.Refuse(fleet.NotFound, "%q is not a kept volume of %s", only, name), "salvage %s --list", name)
				}
			}
			if err := salvage(cmd, client, name, kept); err != nil {
				return g.try(err, "salvage %s --list", name)
			}
			return nil
		}),
	}
	cmd.Flags().BoolVar(&list, "list", false, "list the kept volumes, and export nothing")
	cmd.Flags().StringVar(&only, "volume", "", "read this `VOLUME`, not the freshest")
	cmd.MarkFlagsMutuallyExclusive("list", "volume")
	return cmd
}

// salvage exports the freshest log that each override gave up on, which holds every committed entry that
// the others do. A mirror may lack the older ones, so the freshest volume comes before it.
func salvage(cmd *cobra.Command, client *access.Client, name fleet.ClusterName, kept []api.KeptVolume) (incomplete error) {
	volumes, mirrors := map[fleet.Generation]api.KeptVolume{}, map[fleet.Generation]api.KeptVolume{}
	var overrides []fleet.Generation
	for _, k := range kept {
		freshest := volumes
		if k.Mirror != "" {
			freshest = mirrors
		}
		best, ok := freshest[k.Override]
		if order := k.Last.Compare(best.Last); !ok || order > 0 || order == 0 && k.Problem == nil {
			freshest[k.Override] = k
		}
		if overrides = append(overrides, k.Override); k.Problem != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s may hold writes that can't be read now (%s).\n", keptName(k), oneLine(k.Problem.Error()))
		}
	}
	slices.Sort(overrides)
	for _, override := range slices.Compact(overrides) {
		v, m := volumes[override], mirrors[override]
		if v.Last != (fleet.Position{}) {
			lines, err := access.Stream(cmd.Context(), client, api.Salvage, v.Volume)
			if err = export(cmd, v, lines, err); err != nil {
				return err
			}
		}
		if m.Last.Compare(v.Last) > 0 {
			lines, err := access.Stream(cmd.Context(), client, api.SalvageMirror, api.SalvageMirrorRequest{Cluster: name, Mirror: m.Mirror, After: v.Last})
			if err = export(cmd, m, lines, err); err != nil {
				return err
			}
		}
		whole := v.Volume != "" && v.Problem == nil || m.Mirror != "" && m.Problem == nil && m.Last.Compare(v.Last) >= 0
		if problem := cmp.Or(v.Problem, m.Problem); !whole && override == 0 {
			incomplete = problem
		} else if !whole {
			incomplete = fleet.Refuse(problem.Reason, "no volume that generation %d gave up on can be read in full", override)
		}
	}
	return incomplete
}

func export(cmd *cobra.Command, k api.KeptVolume, lines io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	defer lines.Close()
	written := lineCounter{Writer: cmd.OutOrStdout()}
	if _, err := io.Copy(&written, lines); err != nil {
		return fmt.Errorf("the export of %s is incomplete: %w", keptName(k), err)
	}
	if k.Override == 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds %s.\n", keptName(k), counted(written.lines, "write"))
	} else {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds %s that generation %d lacks.\n", keptName(k), counted(written.lines, "write"), k.Override)
	}
	return nil
}

func keptName(k api.KeptVolume) string {
	if k.Mirror != "" {
		return "the mirror of " + string(k.Volume)
	}
	return string(k.Volume)
}

type lineCounter struct {
	io.Writer
	lines int
}

func (c *lineCounter) Write(p []byte) (int, error) {
	c.lines += bytes.Count(p, []byte("\n"))
	return c.Writer.Write(p)
}

func printKept(w io.Writer, name fleet.ClusterName, kept []api.KeptVolume) {
	if len(kept) == 0 {
		fmt.Fprintf(w, "No override has given up on a volume of %s.\n", name)
		return
	}
	table := newColumns(w, "VOLUME", "GIVEN UP BY GENERATION", "MACHINE", "LAST ENTRY", "PROBLEM")
	for _, k := range kept {
		table.row(keptName(k), orDash(k.Override), orDash(k.Machine), orDash(k.Last), orDash(k.Problem))
	}
	table.flush()
}
