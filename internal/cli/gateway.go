package cli

import (
	"context"

	"github.com/spf13/cobra"

	"requorum/internal/platform/gateway"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(gatewayCommand) }

func gatewayCommand(*globals) *cobra.Command {
	var cfg gateway.Config
	var credentials, scheduler string
	var index int
	cmd := &cobra.Command{
		Use: "gateway", Short: "Run one gateway, which serves clusters' stable addresses", Args: cobra.NoArgs,
		Example: "  requorum gateway --credentials pki/platform --scheduler s:7100",
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Credentials, err = pki.Load(pki.Dir(credentials)); err != nil {
				return err
			}
			client := rpc.NewClient(cfg.Credentials, pki.Platform)
			cfg.Routes = func(ctx context.Context, after uint64) (orchestrator.RoutesReply, error) {
				return orchestrator.Routes.Call(ctx, client, scheduler, orchestrator.RoutesRequest{Gateway: index, After: after})
			}
			return gateway.Run(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.StringVar(&credentials, "credentials", "", "the directory of a platform's certificate")
	f.StringVar(&scheduler, "scheduler", "", "the scheduler's HOST:PORT")
	f.IntVar(&index, "index", 0, "which of the scheduler's gateways this is")
	f.BoolVar(&cfg.Passive, "passive", false, "close no client's connection, as a plain load balancer does not; for comparison")
	for _, name := range []string{"credentials", "scheduler"} {
		_ = cmd.MarkFlagRequired(name) // fails only for a flag that does not exist
	}
	return cmd
}
