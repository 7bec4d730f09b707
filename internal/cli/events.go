package cli

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(eventsCommand) }

func eventsCommand(g *globals) *cobra.Command {
	var by string
	var since time.Duration
	cmd := &cobra.Command{
		Use: "events [CLUSTER]", Short: "List who changed what",
		Long: "List the last 100,000 changes to the fleet and its clusters, deleted ones too. The backup store keeps them all,\n" +
			"under ~operators/FLEET/events/. For recoveries, see `requorum report`.",
		Example: "  requorum events billing\n  requorum events --by provisioner/portal --since 24h",
		Args:    cobra.MaximumNArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			events, err := access.Read(cmd.Context(), client, api.ListEvents, fleet.ClusterName(strings.Join(args, "")))
			if err != nil {
				return err
			}
			events = slices.DeleteFunc(events, func(e fleet.Event) bool {
				_, name, _ := strings.Cut(e.By, "/")
				return by != "" && by != e.By && by != name || since > 0 && time.Since(e.At) > since
			})
			return g.print(cmd, events, func(w io.Writer) {
				table := newColumns(w, "TIME", "BY", "OF", "WHAT")
				for _, e := range events {
					table.row(timestamp(e.At), e.By, cmp.Or(e.Cluster, "the fleet"), e.What)
				}
				table.flush()
			})
		}),
	}
	cmd.Flags().StringVar(&by, "by", "", "only the changes of `NAME`, or of ROLE/NAME")
	cmd.Flags().DurationVar(&since, "since", 0, "only the changes of the last `TIME`")
	return cmd
}
