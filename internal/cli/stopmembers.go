package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/node/agent"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
)

func init() { register(stopMembersCommand) }

func stopMembersCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "stop-members DIR", Short: "Have a stopped machine's members hand over and end",
		Long: "A machine's members outlive `requorum serve`. Run this after it, as the same user, before the host is turned off.\n" +
			"Each member gives its lead and its clients to the others. The systemd units do so at a shutdown.",
		Example: "  systemctl stop requorum@machine && runuser -u requorum requorum stop-members /var/lib/requorum/machine",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			stopped, err := stopMembers(hosts.Site(args[0]))
			if err != nil {
				return err
			}
			return g.print(cmd, map[string]int{"stopped": stopped}, func(w io.Writer) { fmt.Fprintf(w, "Stopped %s.\n", counted(stopped, "member")) })
		},
	}
}

func stopMembers(site hosts.Site) (int, error) {
	part, err := site.Read()
	if err != nil || part.Machine == nil { // one unit serves every kind of part
		return 0, err
	}
	if key, err := os.Stat(site.Credentials().Key()); err == nil && int(key.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return 0, fleet.Refuse(fleet.Invalid, "%s is another user's: run this as the one who runs the machine", site)
	}
	// The port keeps the machine from starting meanwhile. Its address may have gone already.
	l, err := net.Listen("tcp", part.Machine.Disks())
	if errors.Is(err, syscall.EADDRINUSE) {
		return 0, fleet.Refuse(fleet.Busy, "%s still runs, and would start its members again: stop it first", part.Machine.ID)
	} else if err == nil {
		defer l.Close()
	}
	return agent.StopMembers(orchestrator.MachineDir(site))
}
