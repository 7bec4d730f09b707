package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
)

func init() { register(simCommand) }

func simCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "sim", Short: "Break a simulated fleet, and see the truth about it",
		Long:    "Break a simulated fleet, and see the truth about it.\n\nTARGET is a zone (z0), a rack (z0r1), a machine (z0r1m2), an operator (op0), or all.",
		Example: "  requorum sim kill z0 && requorum status --watch\n  requorum sim revive z0",
	}
	var killed, paused string
	var by, delayed time.Duration
	kill := g.faultCommand("kill", "Make machines go silent and stay down", "z0r1 --volumes lose", func(f *sim.Fleet, ctx context.Context, target string) error {
		return f.Kill(ctx, target, sim.Volumes(strings.ToLower(killed)))
	})
	kill.Flags().StringVar(&killed, "volumes", string(sim.Keep), "keep, lose or unreachable; an operator's disk is lost only if it is the target")
	pause := g.faultCommand("pause", "Stop agents, members and operators with SIGSTOP", "z0", func(f *sim.Fleet, ctx context.Context, target string) error {
		return f.Pause(ctx, target, sim.Volumes(strings.ToLower(paused)))
	})
	pause.Flags().StringVar(&paused, "volumes", string(sim.Keep), "keep or unreachable")
	delay := g.faultCommand("delay-status", "Make agents' reports arrive late", "all --by 120s --for 200s", func(f *sim.Fleet, ctx context.Context, target string) error {
		return f.DelayStatus(ctx, target, by, delayed)
	})
	delay.Flags().DurationVar(&by, "by", 120*time.Second, "how late each report is; 0 ends the delay")
	delay.Flags().DurationVar(&delayed, "for", 200*time.Second, "how long this lasts")
	var percent int
	var lossy time.Duration
	lose := g.faultCommand("lose-packets", "Drop a share of the packets into and out of a place", "z0 --percent 30 --for 90s", func(f *sim.Fleet, ctx context.Context, target string) error {
		return f.LosePackets(ctx, target, percent, lossy)
	})
	lose.Flags().IntVar(&percent, "percent", 30, "the share that is lost; 0 ends the loss")
	lose.Flags().DurationVar(&lossy, "for", 90*time.Second, "how long this lasts")
	cmd.AddCommand(
		psCommand(g), kill, g.faultCommand("revive", "Bring back what was killed, and its volumes", "z0", (*sim.Fleet).Revive),
		pause, g.faultCommand("resume", "Wake what was paused, and bring back its volumes", "z0", (*sim.Fleet).Resume),
		delay, lose, slowCommand(g), countersCommand(g), layoutCommand(g), hostCommand(g), modelCommand(g), socketsCommand(),
	)
	cmd.AddCommand(partCommands(g)...)
	return cmd
}

// simulated runs a command on the fleet in --dir.
func (g *globals) simulated(run func(*cobra.Command, *sim.Fleet, []string) error) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		f, err := sim.Open(g.dir)
		if err != nil {
			return err
		}
		if err := sim.CheckNoTwin(g.dir); err != nil {
			return err
		}
		return run(cmd, f, args)
	}
}

func (g *globals) faultCommand(name, short, example string, inflict func(*sim.Fleet, context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " TARGET", Short: short, Example: "  requorum sim " + name + " " + example, Args: cobra.ExactArgs(1),
		RunE: g.simulated(func(cmd *cobra.Command, f *sim.Fleet, args []string) error {
			return inflict(f, cmd.Context(), strings.ToLower(args[0]))
		}),
	}
}

func slowCommand(g *globals) *cobra.Command {
	var factor float64
	var lasting time.Duration
	cmd := &cobra.Command{
		Use: "slow", Short: "Divide the scheduler's rates and multiply its latencies", Args: cobra.NoArgs,
		Example: "  requorum sim slow --factor 5 --for 35s",
		RunE: g.simulated(func(cmd *cobra.Command, f *sim.Fleet, _ []string) error {
			return f.Slow(cmd.Context(), factor, lasting)
		}),
	}
	cmd.Flags().Float64Var(&factor, "factor", 5, "how many times slower; 1 ends a slowdown")
	cmd.Flags().DurationVar(&lasting, "for", 35*time.Second, "how long this lasts")
	return cmd
}

func psCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "ps", Short: "List the fleet's live and paused processes", Args: cobra.NoArgs,
		Example: "  requorum sim ps -o json",
		RunE: g.simulated(func(cmd *cobra.Command, f *sim.Fleet, _ []string) error {
			all, err := f.Ps(cmd.Context())
			if err != nil {
				return err
			}
			return g.print(cmd, all, func(w io.Writer) {
				table := newColumns(w, "ROLE", "NAME", "PID", "MACHINE", "STATE", "CLIENT URL")
				for _, p := range all {
					state := "running"
					if p.Paused {
						state = "paused"
					}
					if p.Detached {
						state += ", detached"
					}
					table.row(p.Role, p.Name, p.PID, orDash(p.Machine), state, orDash(p.ClientURL))
				}
				table.flush()
			})
		}),
	}
}

func countersCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "counters", Short: "Show the scheduler's calls and the bytes moved since the fleet came up", Args: cobra.NoArgs,
		Example: "  requorum sim counters -o json",
		RunE: g.simulated(func(cmd *cobra.Command, f *sim.Fleet, _ []string) error {
			c, err := f.Counters(cmd.Context())
			if err != nil {
				return err
			}
			return g.print(cmd, c, func(w io.Writer) {
				table := newColumns(w, "VERB", "CALLS", "REFUSED")
				for _, verb := range []scheduling.Verb{scheduling.Create, scheduling.Detach, scheduling.Attach, scheduling.Start, scheduling.Delete} {
					table.row(verb, c.Calls[verb], c.Refusals[verb])
				}
				table.flush()
				fmt.Fprintf(w, "\nCopied between members: %s\nRead from the backup store: %s\nMoved between hosts: %s, which delayed attaches by %s in all\n"+
					"Calls outlasted their latency by %s in all, and one by %s\n",
					humanize.Bytes(uint64(c.BytesCopied)), humanize.Bytes(uint64(c.BackupBytesRead)), humanize.Bytes(uint64(c.BytesMoved)), rounded(c.MoveDelay),
					rounded(c.Overrun), rounded(c.WorstOverrun))
			})
		}),
	}
}
