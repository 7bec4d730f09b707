package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/host"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/scheduler"
	"requorum/internal/lab/sim/store"
	"requorum/internal/wire/fleetfile"
)

func layoutCommand(g *globals) *cobra.Command {
	var file, out string
	var gateways int
	var o sim.Options
	cmd := &cobra.Command{
		Use: "layout -f FLEET --out DIR HOST...", Short: "Lay a new fleet out for many hosts, with a directory for each", Args: cobra.MinimumNArgs(1),
		Long: "Write a directory for each host. Copy each to its host and run `requorum sim host` there; then\n" +
			"`requorum up --detach` on the first creates the clusters. Only that host gets an admin's credentials.",
		Example: "  requorum sim layout -f fleet.yaml --out hosts node{0..11}",
		RunE: func(cmd *cobra.Command, hosts []string) (err error) {
			if o.File, err = fleetfile.Load(file); err != nil {
				return err
			}
			for i := range hosts {
				hosts[i] = strings.ToLower(hosts[i])
			}
			l, err := sim.Spread(out, hosts, gateways, o)
			if err != nil {
				return err
			}
			type share struct {
				Host string   `json:"host"`
				Dir  string   `json:"dir"`
				Runs []string `json:"runs"`
			}
			var shares []share
			for _, h := range l.Hosts {
				shares = append(shares, share{h.Host, filepath.Join(out, h.Host), l.Share(h.Host)})
			}
			return g.print(cmd, shares, func(w io.Writer) {
				table := newColumns(w, "DIRECTORY", "RUNS")
				for _, s := range shares {
					table.row(s.Dir, orDash(strings.Join(s.Runs, " ")))
				}
				table.flush()
			})
		},
	}
	cmd.Flags().StringVarP(&file, "file", "f", "", "the fleet file")
	cmd.Flags().StringVar(&out, "out", "", "a new or empty directory for the hosts' directories")
	cmd.Flags().IntVar(&gateways, "gateways", 0, "how many hosts run a gateway (default: one for each 500 clusters)")
	partFlags(cmd, &o)
	cobra.CheckErr(cmd.MarkFlagRequired("file"))
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func hostCommand(g *globals) *cobra.Command {
	var detach bool
	cmd := &cobra.Command{
		Use: proc.Host, Short: "Run one host's share of a fleet", Args: cobra.NoArgs,
		Long: "Run the disk host, and keep this host's agents, operators and services running. After a crash or a\n" +
			"power loss, run it again: it carries on with what is on its disks.",
		Example: "  requorum sim host --dir hosts/node3 --detach",
		RunE: g.simulated(func(cmd *cobra.Command, f *sim.Fleet, _ []string) error {
			if detach {
				return f.StartHost(cmd.Context(), "")
			}
			if args := host.Args(layout.Resolve(g.dir)); !slices.Equal(os.Args[1:], args) { // `down` finds it by them
				self, err := os.Executable()
				if err != nil {
					return err
				}
				return syscall.Exec(self, append([]string{self}, args...), os.Environ())
			}
			site, err := layout.Open(g.dir)
			if err != nil {
				return err
			}
			return host.Run(cmd.Context(), site)
		}),
	}
	cmd.Flags().BoolVarP(&detach, "detach", "d", false, "run in the background, and return once it answers")
	return cmd
}

// partCommands are those that a host starts.
func partCommands(g *globals) []*cobra.Command {
	part := func(role, short string, run func(context.Context, layout.Site) error) *cobra.Command {
		cmd := &cobra.Command{
			Use: role, Short: short, Args: cobra.NoArgs, Example: "  requorum sim " + role + " --dir hosts/node0",
			RunE: func(cmd *cobra.Command, _ []string) error {
				site, err := layout.Open(g.dir)
				if err != nil {
					return err
				}
				return run(cmd.Context(), site)
			},
		}
		cmd.Flags().String("name", role, "its name in the list of processes")
		return cmd
	}
	keeper := part(proc.Keeper, "Restart the host when it crashes", host.Keep)
	keeper.Hidden = true
	holder := part(proc.Holder, "Keep a dead machine's sockets open", nil)
	holder.Hidden, holder.RunE = true, func(cmd *cobra.Command, _ []string) error {
		<-cmd.Context().Done()
		return nil
	}
	return []*cobra.Command{
		part(proc.Scheduler, "Run the simulated scheduler", scheduler.Run),
		part(proc.Store, "Run the simulated backup store", store.Run),
		keeper, holder,
	}
}
