package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/control/founding"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(operatorsCommand) }

// stillRunsWait is how long an operator that is to be replaced has to answer.
const stillRunsWait = 3 * time.Second

// keptPart is where a fleet's directory keeps the operators' settings, for when none of them is left to ask.
func keptPart(dir string) hosts.Site { return hosts.Site(filepath.Join(dir, "access")) }

func operatorsCommand(g *globals) *cobra.Command {
	var host, zone, out, authority string
	replace := &cobra.Command{
		Use: "replace NAME", Short: "Make a directory for an operator whose disk or host is lost",
		Long: "Make a new directory for an operator on plain hosts, which you move to its host as after `requorum init`.\n" +
			"The others give it the ledger. With --host and --zone, every part learns its new place, and none needs a restart.",
		Example: "  requorum operators replace op2\n  requorum operators replace op2 --host 10.0.3.9\n  requorum operators replace op2 --host 10.0.4.9 --zone d",
		Args:    cobra.ExactArgs(1),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			ctx, id, keys := cmd.Context(), fleet.OperatorID(args[0]), pki.Dir(cmp.Or(authority, filepath.Join(g.dir, "authority")))
			if err := hosts.CheckHost(host); err != nil && cmd.Flags().Changed("host") {
				return err
			}
			if err := hosts.CheckName("the zone", zone); err != nil && cmd.Flags().Changed("zone") {
				return err
			}
			part, answered, err := operatorPart(ctx, client, g.dir)
			if err != nil {
				return err
			}
			site := hosts.Site(cmp.Or(out, filepath.Join(g.dir, "operators", string(id))))
			if err := mayReplace(ctx, client, *part.Operator, id, host); err != nil {
				return err
			}
			if _, err := client.Authority(keys); err != nil {
				return err
			}
			if entries, _ := os.ReadDir(string(site)); slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" }) {
				return fleet.Refuse(fleet.Invalid, "%s is not empty: name another directory with --out", site)
			}
			if err := founding.Replacement(site, id, keys, part, client.Moves(), host, zone); err != nil {
				return err
			}
			// The operators hear of a move only from the replacement, so a directory that is never started changes nothing.
			// If none is left to hear it, only this directory can tell later commands and replacements where to look.
			moves := rpc.MovesOf(site.Credentials())
			if !answered {
				plans, err := client.Plan(moves)
				if err := errors.Join(err, plans.Plan(site.Credentials())); err != nil {
					return err
				}
			}
			address, zones := moves.Follow(part.Operator.Peers[id]), moves.Zones(part.Operator.Peers, part.Operator.Zones)
			return g.print(cmd, map[string]any{"name": id, "dir": site, "address": address, "zone": zones[id]}, func(w io.Writer) {
				fmt.Fprintf(w, "Made %s for %s, in zone %s. Move it to /var/lib/requorum/operator on that host.\n", site, address, zones[id])
				if c := zones.Concentration(); c != nil && zone != "" && c.Of > 1 {
					fmt.Fprintf(w, "Zone %s will have %d of the %d operators, so the ledger loses its quorum with it.\n", c.Zone, c.Operators, c.Of)
				}
				fmt.Fprintf(w, "Start it there with: systemctl enable --now requorum@operator\nThen: %s\n", g.command("ledger status"))
			})
		}),
	}
	f := replace.Flags()
	f.StringVar(&host, "host", "", "the IP address or name of its new host (default: the one that it had)")
	f.StringVar(&zone, "zone", "", "the `ZONE` of that host (default: the one that it had)")
	f.StringVar(&out, "out", "", "the `DIR` to make (default: operators/NAME in --dir)")
	f.StringVar(&authority, "authority", "", "the `DIR` of the fleet's certificate authority (default: authority in --dir)")
	cmd := &cobra.Command{
		Use: "operators", Short: "Replace an operator whose disk or host is lost", Example: replace.Example,
		Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(replace)
	return cmd
}

// operatorPart prefers a live operator's settings, since a person may have changed them.
func operatorPart(ctx context.Context, client *access.Client, dir string) (_ hosts.Part, answered bool, _ error) {
	part, err := access.Read(ctx, client, hosts.GetOperatorPart, rpc.None{})
	if kept, unread := keptPart(dir).Read(); errors.Is(err, access.ErrNoOperator) && unread == nil {
		return kept, false, nil
	}
	if errors.Is(err, rpc.ErrNoSuchCall) {
		return part, true, fleet.Refuse(fleet.Invalid, "this needs a fleet that `requorum init` made")
	}
	return part, true, err
}

func mayReplace(ctx context.Context, client *access.Client, all hosts.Operator, id fleet.OperatorID, host string) error {
	if all.Peers[id] == "" {
		return fleet.Refuse(fleet.NotFound, "this fleet has no operator named %.80q, but %s", id, slices.Sorted(maps.Keys(all.Peers)))
	}
	moves := client.Moves()
	_, port, _ := net.SplitHostPort(all.Peers[id]) // init joined it
	for other, address := range all.Peers {
		if other != id && moves.Follow(address) == net.JoinHostPort(host, port) {
			return fleet.Refuse(fleet.Duplicate, "%s has that address", other)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stillRunsWait)
	defer cancel()
	direct, _ := client.Direct()
	if _, err := api.Ping.Call(ctx, direct, all.Peers[id], rpc.None{}); err == nil {
		return fleet.Refuse(fleet.Busy, "%s still answers at %s: stop it first", id, moves.Follow(all.Peers[id]))
	}
	return nil
}
