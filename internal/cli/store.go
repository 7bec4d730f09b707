package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(storeCommand) }

func storeCommand(g *globals) *cobra.Command {
	var reason string
	claim := &cobra.Command{
		Use: "claim [--reason TEXT]", Short: "Make the backup store this installation's", Args: cobra.NoArgs,
		Long: "Say that the operators' --backup-url leads to the right place, and that no copy of this fleet will write there again.\n" +
			"A new fleet needs no claim. It takes one to move to a new or emptied store, or to let a restored copy of a fleet\n" +
			"replace its original. Mount the store first: whatever is at that URL becomes the store.",
		Example: "  requorum store claim --reason 'moved to the new bucket'",
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			if _, err := access.Await(cmd.Context(), client, api.ClaimStore, reason); err != nil {
				return err
			}
			return g.print(cmd, map[string]any{"claimed": true}, func(w io.Writer) {
				fmt.Fprintln(w, "The backup store is this installation's. Any other copy of the fleet stops writing there within a minute.")
			})
		}),
	}
	claim.Flags().StringVar(&reason, "reason", "no reason was given", "the `TEXT` that the store keeps with the claim")
	cmd := &cobra.Command{Use: "store", Short: "Look after the backup store", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(claim)
	return cmd
}
