package cli

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

func init() { register(salvageCommand) }

func salvageCommand(g *globals) *cobra.Command {
	var only string
	var list bool
	cmd := &cobra.Command{
		Use:   "salvage CLUSTER",
		Short: "Export the writes that an override lost, from volumes that have come back",
		Long: "Print the writes that an override lost, in their order, as one JSON object a line. They come from\n" +
			"the freshest of the volumes that it gave up on and that are in reach now. The cluster itself is\n" +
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
			if err := salvage(cmd, client, kept); err != nil {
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

// salvage exports one volume for each override. The freshest log holds every committed entry that
// the others do.
func salvage(cmd *cobra.Command, client *access.Client, kept []api.KeptVolume) (incomplete error) {
	freshest := map[fleet.Generation]api.KeptVolume{}
	for _, k := range kept {
		best, ok := freshest[k.Override]
		if order := k.Last.Compare(best.Last); !ok || order > 0 || order == 0 && k.Problem == nil {
			freshest[k.Override] = k
		}
		if k.Problem != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s may hold writes that can't be read now (%s).\n", k.Volume, oneLine(k.Problem.Error()))
		}
	}
	for _, override := range slices.Sorted(maps.Keys(freshest)) {
		k := freshest[override]
		if k.Problem != nil {
			incomplete = fleet.Refuse(k.Problem.Reason, "no volume that generation %d gave up on can be read in full", override)
		}
		if k.Last == (fleet.Position{}) {
			continue
		}
		lines, err := access.Stream(cmd.Context(), client, api.Salvage, k.Volume)
		if err != nil {
			return err
		}
		written := lineCounter{Writer: cmd.OutOrStdout()}
		_, err = io.Copy(&written, lines)
		_ = lines.Close() // only read from
		if err != nil {
			return fmt.Errorf("the export of %s is incomplete: %w", k.Volume, err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "%s holds %s that generation %d lacks.\n", k.Volume, counted(written.lines, "write"), override)
	}
	return incomplete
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
		table.row(k.Volume, k.Override, orDash(k.Machine), orDash(k.Last), orDash(k.Problem))
	}
	table.flush()
}
