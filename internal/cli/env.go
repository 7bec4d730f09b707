package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

func init() { register(envCommand) }

func envCommand(g *globals) *cobra.Command {
	var user string
	cmd := &cobra.Command{
		Use: "env CLUSTER [--user NAME]", Short: "Print the shell exports that point etcdctl at a cluster",
		Long: "Print the shell exports that point etcdctl at a cluster, and write or renew its credentials.\n" +
			"The endpoints stay valid across recoveries. The credentials open this cluster and no other.\n" +
			"With etcd's auth on they grant nothing, so a client also needs a password, unless they were issued with --user.",
		Example: "  eval \"$(requorum env billing)\" && etcdctl put greeting hello\n  requorum env billing --user app -o json",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			tenant, err := client.TenantAs(cmd.Context(), fleet.ClusterName(args[0]), user)
			if err != nil {
				return err
			}
			return g.print(cmd, tenant, func(w io.Writer) {
				fmt.Fprintf(w, "export ETCDCTL_ENDPOINTS=%s\nexport ETCDCTL_CACERT=%s\nexport ETCDCTL_CERT=%s\nexport ETCDCTL_KEY=%s\n",
					shellWord(strings.Join(tenant.Endpoints, ",")), shellWord(tenant.CACert), shellWord(tenant.Cert), shellWord(tenant.Key))
			})
		}),
	}
	cmd.Flags().StringVar(&user, "user", "", "issue a certificate that logs in as the etcd user `NAME`, with no password")
	return cmd
}
