package cli

import (
	"github.com/spf13/cobra"

	"requorum/internal/node/member"
)

func init() { register(memberCommand) }

func memberCommand(*globals) *cobra.Command {
	var config member.Config
	cmd := &cobra.Command{
		Use: "member", Short: "Run one etcd member (its agent starts it)", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return member.Run(cmd.Context(), config) },
	}
	config.Bind(cmd.Flags())
	for _, name := range []string{"volume", "uid", "name", "id", "starts", "client", "peer", "control", "credentials"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
