package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/fleet"
)

func init() { register(envCommand) }

func envCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "env CLUSTER", Short: "Print the shell exports that point etcdctl at a cluster",
		Long: "Print the shell exports that point etcdctl at a cluster, and write or renew its credentials.\n" +
			"The endpoints stay valid across recoveries. The credentials open this cluster and no other.",
		Example: "  eval \"$(requorum env billing)\" && etcdctl put greeting hello\n  requorum env billing -o json",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			tenant, err := client.Tenant(cmd.Context(), fleet.ClusterName(args[0]))
			if err != nil {
				return err
			}
			return g.print(cmd, tenant, func(w io.Writer) {
				fmt.Fprintf(w, "export ETCDCTL_ENDPOINTS=%s\nexport ETCDCTL_CACERT=%s\nexport ETCDCTL_CERT=%s\nexport ETCDCTL_KEY=%s\n",
					shellWord(strings.Join(tenant.Endpoints, ",")), shellWord(tenant.CACert), shellWord(tenant.Cert), shellWord(tenant.Key))
			})
		}),
	}
}
