package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(keepCommand) }

func keepCommand(g *globals) *cobra.Command {
	var req message.KeepRequest
	cmd := &cobra.Command{
		Use: "keep VOLUME --reason TEXT", Short: "Choose the copy that a disputed cluster goes on from",
		Long: "Recover a cluster whose copies differ from the one that you name. This is an override: it is on record, the\n" +
			"revision jumps forward, and the other volumes are kept. `requorum diff` shows how the copies differ.",
		Example: "  requorum keep billing.2 --reason 'the others lack /invoices/7'",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			req.Volume = fleet.VolumeID(args[0])
			given, err := access.Change(cmd.Context(), client, api.Keep, req)
			if err != nil {
				return g.try(err, "explain %s", req.Volume.Cluster())
			}
			return g.print(cmd, given, func(w io.Writer) {
				fmt.Fprintf(w, "Recovering %s from %s.\n%s\nFollow it with: %s\n", given.Cluster, given.Keep, describeLeaseWait(given), g.command("explain %s", given.Cluster))
			})
		}),
	}
	cmd.Flags().StringVar(&req.Reason, "reason", "", "the `TEXT` that is kept with the override")
	cmd.Flags().BoolVar(&req.AcceptDataLoss, "accept-data-loss", false, "keep it even if it is behind, and may lack acknowledged writes")
	addRevokeFlag(cmd, &req.RevokeLeases)
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}
