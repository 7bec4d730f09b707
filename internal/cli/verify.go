package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"requorum/internal/wire/access"
)

func init() { register(verifyCommand) }

func verifyCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "verify [CLUSTER...]", Short: "Check, as a client, that clusters are really back",
		Long: "Write and read through each cluster's stable address, and compare the hash of every voter's keys at\n" +
			"one revision. The write makes no key, revision or watch event. Hashing reads each database whole.\n" +
			"It exits 1 unless every cluster passes at full size.",
		Example: "  requorum verify\n  requorum verify billing -o json", ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			names, err := choose(cmd.Context(), client, args, everyCluster)
			if err != nil {
				return err
			}
			results, err := forEach(cmd, names, client.Verify)
			if err != nil {
				return err
			}
			failed := slices.DeleteFunc(slices.Clone(results), func(v access.Verification) bool { return v.OK })
			err = g.print(cmd, results, func(w io.Writer) {
				if len(failed) > 0 {
					mark := map[bool]string{true: "ok", false: "no"}
					table := newColumns(w, "CLUSTER", "WRITE", "READ", "EQUAL COPIES", "PROBLEM")
					for _, v := range failed {
						table.row(v.Cluster, mark[v.Wrote], mark[v.Read], fmt.Sprintf("%d/%d", v.Agreeing, v.Members), v.Problem)
					}
					table.flush()
				}
				fmt.Fprintf(w, "%d of %s took a write and a read, with equal keys on every voter.\n", len(results)-len(failed), counted(len(results), "cluster"))
			})
			if len(failed) > 0 {
				return advisedError{fmt.Errorf("%s failed", counted(len(failed), "cluster")), g.command("explain %s", failed[0].Cluster)}
			}
			return err
		}),
	}
}
