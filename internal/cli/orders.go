package cli

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(pauseCommand, resumeCommand, prioritizeCommand, replaceCommand) }

func pauseCommand(g *globals) *cobra.Command {
	req := new(api.PauseRequest)
	cmd := g.pauseOrResume(req, &cobra.Command{
		Use: "pause {CLUSTER | --fleet} --reason TEXT [--for DURATION]", Short: "Have the operators leave a cluster, or the fleet, alone",
		Long: "Stop every recovery and repair of a cluster, or of the fleet, until the pause expires or is resumed.\n" +
			"Clusters that have a quorum go on serving. The pause is in the ledger, so it outlives restarts.\n" +
			"A second pause can lengthen the first. To shorten one, resume and pause again.",
		Example: "  requorum pause billing --for 30m --reason 'copying its volumes'\n  requorum pause --fleet --reason 'storage firmware upgrade'",
	})
	cmd.Flags().StringVar(&req.Reason, "reason", "", "the `TEXT` that status and explain show")
	cmd.Flags().DurationVar(&req.For, "for", time.Hour, "when the pause expires; 168h at most")
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}

func resumeCommand(g *globals) *cobra.Command {
	return g.pauseOrResume(&api.PauseRequest{Resume: true}, &cobra.Command{
		Use: "resume {CLUSTER | --fleet}", Short: "End a pause",
		Long:    "End a cluster's pause, or the fleet's. Each is ended by itself.",
		Example: "  requorum resume billing\n  requorum resume --fleet",
	})
}

func (g *globals) pauseOrResume(req *api.PauseRequest, cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&req.Fleet, "fleet", false, "the whole fleet")
	cmd.Args, cmd.ValidArgsFunction = oneClusterUnless("fleet"), g.completeClusters()
	cmd.RunE = g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
		subject, operand := "the fleet", "--fleet"
		if !req.Fleet {
			req.Cluster, subject, operand = fleet.ClusterName(args[0]), args[0], args[0]
		}
		pause, err := access.Change(cmd.Context(), client, api.SetPause, *req)
		if err != nil {
			return err
		}
		return g.print(cmd, map[string]*fleet.Pause{"pause": pause}, func(w io.Writer) {
			switch {
			case pause == nil:
				fmt.Fprintf(w, "Resumed %s.\n", subject)
			case req.Resume:
				fmt.Fprintf(w, "%s has no pause of its own now, but the fleet is paused %s\nTo end that: %s\n", subject, describePause(*pause), g.command("resume --fleet"))
			case pause.Reason != req.Reason || pause.By != client.Identity().Name || time.Until(pause.Until) > req.For+time.Minute:
				fmt.Fprintf(w, "A longer pause stands, since a pause is never shortened: %s is paused %s\nTo end it: %s\n", subject, oneLine(describePause(*pause)), g.command("resume %s", operand))
			default:
				fmt.Fprintf(w, "Paused %s until %s.\nTo end it sooner: %s\n", subject, timestamp(pause.Until), g.command("resume %s", operand))
			}
		})
	})
	return cmd
}

func prioritizeCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "prioritize CLUSTER PRIORITY", Short: "Change a cluster's place in the recovery queue",
		Long: "Set a cluster's priority. Among clusters in equal need, the higher goes first; the default is 0.\n" +
			"It lasts until the next `requorum apply` of a file that lists the cluster.",
		Example: "  requorum prioritize billing 100\n  requorum prioritize -- batch-7 -5",
		Args:    cobra.ExactArgs(2), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			priority, err := strconv.ParseInt(args[1], 10, 32)
			if err != nil {
				return fleet.Refuse(fleet.Invalid, "the priority must be a whole number within 32 bits, not %q", args[1])
			}
			req := api.PriorityRequest{Cluster: fleet.ClusterName(args[0]), Priority: int(priority)}
			if _, err := access.Change(cmd.Context(), client, api.Prioritize, req); err != nil {
				return err
			}
			return g.print(cmd, req, func(w io.Writer) { fmt.Fprintf(w, "%s has priority %d.\n", req.Cluster, req.Priority) })
		}),
	}
}

func replaceCommand(g *globals) *cobra.Command {
	var req api.ReplaceRequest
	cmd := &cobra.Command{
		Use: "replace VOLUME --reason TEXT", Short: "Replace one member with a new copy",
		Long:    "Replace a member with a new one, which catches up before the old one leaves.",
		Example: "  requorum replace billing.2 --reason 'its disk reports errors'",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			req.Volume = fleet.VolumeID(args[0])
			if _, err := access.Change(cmd.Context(), client, api.Replace, req); err != nil {
				return g.try(err, "explain %s", req.Volume.Cluster())
			}
			return g.print(cmd, req, func(w io.Writer) {
				fmt.Fprintf(w, "Replacing %s. Follow it with: %s\n", req.Volume, g.command("explain %s", req.Volume.Cluster()))
			})
		}),
	}
	cmd.Flags().StringVar(&req.Reason, "reason", "", "the `TEXT` that is kept with the old volume")
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}
