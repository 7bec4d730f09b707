package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

// excerptBytes is how much of a key or a value a line of the table shows.
const excerptBytes = 40

func init() { register(diffCommand) }

func diffCommand(g *globals) *cobra.Command {
	var limit uint
	cmd := &cobra.Command{
		Use: "diff CLUSTER", Short: "Show the keys on which the copies of a disputed cluster differ",
		Long: "Read every key of each member, and show those that differ. A disputed\n" +
			"cluster answers no client, so this is how to tell which copy to keep. Nothing changes.",
		Example: "  requorum diff billing\n  requorum diff billing --limit 1000 -o json   # whole values, in base64",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			d, err := client.Diff(cmd.Context(), fleet.ClusterName(args[0]), int(limit))
			if err != nil {
				return g.try(err, "explain %s", args[0])
			}
			return g.print(cmd, d, func(w io.Writer) { g.showDifference(w, d) })
		}),
	}
	cmd.Flags().UintVar(&limit, "limit", 20, "show at most `N` keys")
	return cmd
}

func (g *globals) showDifference(w io.Writer, d access.Difference) {
	var read []fleet.VolumeID
	flags := map[fleet.VolumeID]string{}
	for _, c := range d.Copies {
		if c.Retired != nil {
			flags[c.Volume] = " --accept-data-loss"
			fmt.Fprintf(w, "%s was replaced, and ends at revision %d. It first differs from the members in that %s.\n", c.Volume, c.Retired.Revision, oneLine(c.Retired.Why))
		}
		if c.Behind {
			flags[c.Volume] = " --accept-data-loss"
			fmt.Fprintf(w, "%s has not caught up, so the keys that were written last may differ for that reason alone.\n", c.Volume)
		}
		if c.Problem != "" {
			fmt.Fprintf(w, "%s can't be read: %s\n", c.Volume, oneLine(c.Problem))
		} else {
			read = append(read, c.Volume)
		}
	}
	if len(d.Keys) > 0 {
		table := newColumns(w, "KEY", "VOLUME", "MODIFIED", "VERSION", "BYTES", "VALUE")
		for _, k := range d.Keys {
			from := max(0, firstDifference(k)-excerptBytes/4)
			for _, v := range read {
				if held, shown := k.Held[v]; !shown {
					continue
				} else if held == nil {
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
	case d.Count == 0 && len(read) < len(d.Copies):
		fmt.Fprintln(w, "The copies that were read have the same current keys. The others may not.")
	case d.Count == 0 && len(flags) > 0:
		fmt.Fprintln(w, "The members' keys are the same.")
	case d.Count == 0:
		fmt.Fprintln(w, "The current keys are the same. What differed is their history, if anything.")
	default:
		fmt.Fprintf(w, "The copies differ in %s.\n", counted(d.Count, "key"))
	}
	for _, v := range read {
		fmt.Fprintf(w, "To go on from %s: %s\n", v, g.command("keep %s --reason 'WHY'%s", v, flags[v]))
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
