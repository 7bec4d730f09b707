package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/fleet"
)

// excerptBytes is how much of a key or a value a line of the table shows.
const excerptBytes = 40

func init() { register(diffCommand) }

func diffCommand(g *globals) *cobra.Command {
	var limit uint
	var saveIn string
	cmd := &cobra.Command{
		Use: "diff CLUSTER", Short: "Show the keys on which the copies of a disputed cluster differ",
		Long: "Read every key of one member on each side of a dispute, and show those that differ. A disputed\n" +
			"cluster answers no client, so this is how to tell which copy is wrong. Nothing changes.",
		Example: "  requorum diff billing\n  requorum diff billing --limit 1000 -o json   # whole values, in base64",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			d, err := client.Diff(cmd.Context(), fleet.ClusterName(args[0]), int(limit), saveIn)
			if err != nil {
				return g.try(err, "explain %s", args[0])
			}
			return g.print(cmd, d, func(w io.Writer) { g.showDifference(w, args[0], d) })
		}),
	}
	cmd.Flags().UintVar(&limit, "limit", 20, "show at most `N` keys")
	cmd.Flags().StringVar(&saveIn, "save", "", "save each database that Raft has replaced as a snapshot file in `DIR`")
	return cmd
}

func (g *globals) showDifference(w io.Writer, cluster string, d access.Difference) {
	var read []fleet.VolumeID
	for _, side := range d.Sides {
		if side.Read == "" {
			fmt.Fprintf(w, "%s can't be read: %s\n", firstFew(side.Volumes, namesShown), oneLine(side.Problem))
		} else {
			read = append(read, side.Read)
		}
	}
	if len(d.Keys) > 0 {
		table := newColumns(w, "KEY", "VOLUME", "MODIFIED", "VERSION", "BYTES", "VALUE")
		for _, k := range d.Keys {
			from := max(0, firstDifference(k)-excerptBytes/4)
			for _, v := range read {
				if held := k.Held[v]; held == nil {
					table.row(excerpt(k.Key, 0), v, "-", "-", "-", "no such key")
				} else {
					table.row(excerpt(k.Key, 0), v, held.Modified, held.Version, len(held.Value), excerpt(held.Value, from))
				}
			}
		}
		table.flush()
	}
	switch {
	case len(read) < 2:
		fmt.Fprintln(w, "Nothing was compared.")
	case d.Count == 0:
		fmt.Fprintln(w, "The current keys are the same. What differed is their history, or has been overwritten.")
	default:
		fmt.Fprintf(w, "The copies differ in %s.\n", counted(d.Count, "key"))
	}
	g.showFormers(w, cluster, d)
	for _, side := range d.Sides {
		fmt.Fprintf(w, "To give up %s: %s\n", firstFew(side.Volumes, namesShown), g.command("replace %s --wrong-data --reason 'WHY'", cmp.Or(side.Read, side.Volumes[0])))
	}
}

func (g *globals) showFormers(w io.Writer, cluster string, d access.Difference) {
	for _, f := range d.Formers {
		fmt.Fprintf(w, "Raft replaced the database of %s at revision %d. ", f.Volume, f.Revision)
		if f.File == "" {
			fmt.Fprintf(w, "It is kept until the dispute ends, so save it first: %s\n", g.command("diff %s --save DIR", cluster))
		} else {
			fmt.Fprintf(w, "It is saved. To make a cluster of it: %s\n", g.command("import NAME %s", f.File))
		}
	}
	if len(d.Unasked) > 0 {
		fmt.Fprintf(w, "%s could not be asked for a database that Raft replaced.\n", firstFew(d.Unasked, namesShown))
	}
}

// firstDifference is the first byte at which two of the values differ, or zero if none do.
func firstDifference(k access.DifferingKey) int {
	var values [][]byte
	longest := 0
	for _, held := range k.Held {
		if held != nil {
			values, longest = append(values, held.Value), max(longest, len(held.Value))
		}
	}
	for i := range longest {
		for _, value := range values {
			if i >= len(value) || value[i] != values[0][i] {
				return i
			}
		}
	}
	return 0
}

// excerpt quotes some bytes, since a tenant's data must not reach a terminal as it is.
func excerpt(text []byte, from int) string {
	shown := fmt.Sprintf("%+q", text[from:min(from+excerptBytes, len(text))])
	if from > 0 {
		shown = "…" + shown
	}
	if from+excerptBytes < len(text) {
		shown += "…"
	}
	return shown
}
