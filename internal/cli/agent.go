package cli

import (
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/node/agent"
)

func init() { register(agentCommand) }

func agentCommand(*globals) *cobra.Command {
	var c agent.Config
	var listen string
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run one machine's agent",
		Long: `Run one machine's agent. It starts and watches members, and seals, reads and rewrites the volumes
attached to the machine. The machine's name is the one in the agent's certificate. Members go on
running when the agent stops, and the next agent takes them over.`,
		Example: `  requorum agent --machine-dir /srv/requorum --credentials /etc/requorum/agent --listen host7:7400 \
    --operators op0:7300,op1:7300,op2:7300 --backup-url 's3://backups?region=eu-west-1'`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if len(c.Operators) == 0 || c.Machine == "" {
				return fleet.Refuse(fleet.Invalid, "--operators and --machine-dir may not be empty")
			}
			if len(c.ReportTo) == 0 {
				c.ReportTo = c.Operators
			}
			for _, addr := range append(append([]string{listen}, c.Operators...), c.ReportTo...) {
				if _, _, err := net.SplitHostPort(addr); err != nil {
					return fleet.Refuse(fleet.Invalid, "%q is not host:port", addr)
				}
			}
			if c.Binary, err = os.Executable(); err != nil {
				return err
			}
			l, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			return agent.Serve(cmd.Context(), l, c)
		},
	}
	f := cmd.Flags()
	f.StringVar((*string)(&c.Machine), "machine-dir", "", "the directory that has the machine's volumes and placements")
	f.StringVar((*string)(&c.Credentials), "credentials", "", "the directory of the agent's certificate")
	f.StringVar(&listen, "listen", "", "host:port for operators and other agents")
	f.StringSliceVar(&c.Operators, "operators", nil, "each operator's host:port")
	f.StringSliceVar(&c.ReportTo, "report-to", nil, "where reports go (default: --operators)")
	f.DurationVar(&c.ArchiveEvery, "archive-every", 7*time.Second, "how often each cluster's new entries go to the backup store; 0 for never")
	f.StringVar(&c.BackupURL, "backup-url", "", "the backup store: a directory, or a file:// or s3:// URL")
	for _, name := range []string{"machine-dir", "credentials", "listen", "operators"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}
