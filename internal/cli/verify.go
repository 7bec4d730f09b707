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
				copies := 0
				for _, v := range results {
					if v.OK && v.Follows {
						copies++
						fmt.Fprintf(w, "%s is a standby, or an adoption's copy. It took a read, with equal keys on every voter.\n", v.Cluster)
					}
				}
				if rest := len(results) - copies; rest > 0 || copies == 0 {
					fmt.Fprintf(w, "%d of %s took a write and a read, with equal keys on every voter.\n", rest-len(failed), counted(rest, "cluster"))
				}
			})
			if unsound := slices.DeleteFunc(slices.Clone(failed), func(v access.Verification) bool { return v.NoGateway }); len(unsound) > 0 {
				return advisedError{fmt.Errorf("%s failed", counted(len(unsound), "cluster")), g.command("explain %s", unsound[0].Cluster)}
			} else if len(failed) > 0 {
				return fmt.Errorf("the stable address of %s was not checked: start a gateway on this host, or run this beside one", counted(len(failed), "cluster"))
			}
			return err
		}),
	}
}
