package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/strain"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(tokenCommand, joinCommand, machinesCommand) }

const (
	defaultCapacity = 39
	maxTokenBytes   = 64 << 10
)

// onlyOnHosts explains why an operator lacks a call: each has those of the platform that it runs on.
func onlyOnHosts(err error) error {
	if errors.Is(err, rpc.ErrNoSuchCall) {
		return fleet.Refuse(fleet.Invalid, "no machines join this fleet, since `requorum init` did not make it: a local fleet's are in its fleet file")
	}
	return err
}

func tokenCommand(g *globals) *cobra.Command {
	var req hosts.TokenRequest
	cmd := &cobra.Command{
		Use: "token", Short: "Print a token with which machines and gateways can join",
		Long:    "Print a token for `requorum join`. Any number can join with it until it runs out, so keep it secret.",
		Example: "  requorum token | ssh host7 sudo -u requorum requorum join /var/lib/requorum/machine --zone b --host 10.0.2.7",
		Args:    cobra.NoArgs,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			token, err := access.Read(cmd.Context(), client, hosts.IssueToken, req)
			if err != nil {
				return onlyOnHosts(err)
			}
			return g.print(cmd, map[string]hosts.Token{"token": token}, func(w io.Writer) { fmt.Fprintln(w, token) })
		}),
	}
	cmd.Flags().DurationVar(&req.Life, "life", hosts.DefaultTokenLife, "how long it lasts")
	return cmd
}

func joinCommand(g *globals) *cobra.Command {
	var m hosts.Machine
	var gateway, tag, confirmedStopped bool
	var name, bind, tokenFile string
	var sharedPort uint16
	cmd := &cobra.Command{
		Use: "join DIR (--zone ZONE --host HOST | --gateway [--zone ZONE])", Short: "Enrol this host as a machine that runs members, or as a gateway",
		Long: "Read a token from standard input, and make DIR ready for `requorum serve`. A machine's volumes are\n" +
			"directories in DIR. Run a gateway on each host that has clients. Joining again keeps the volumes,\n" +
			"and the name and settings that you leave out.",
		Example: "  requorum join /var/lib/requorum/machine --zone b --host 10.0.2.7 <token\n  requorum join /var/lib/requorum/gateway --gateway --zone b <token",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !gateway && (m.Zone == "" || m.Host == "") {
				return fleet.Refuse(fleet.Invalid, "a machine needs --zone and --host, and a gateway --gateway")
			}
			if gateway && m.Pool != "" {
				return fleet.Refuse(fleet.Invalid, "a gateway serves every cluster, and joins no pool")
			}
			token, err := readToken(cmd, tokenFile)
			if err != nil {
				return err
			}
			site := hosts.Site(args[0])
			if err := defaultToSite(cmd, site, tag); err != nil {
				return err
			}
			host, _ := os.Hostname() // an empty name is refused below
			stem := cmp.Or(name, strings.ToLower(host))
			join := func() error {
				name = stem
				if tag {
					key, err := site.Credentials().PublicKey()
					if err != nil {
						return err
					}
					name += fmt.Sprintf("-%.3x", sha256.Sum256(key))
				}
				m.ID, m.Rack = fleet.MachineID(name), cmp.Or(m.Rack, fleet.Rack(m.Zone)+"-rack")
				part := hosts.Part{Machine: &m}
				if gateway {
					part = hosts.Part{Gateway: &hosts.Gateway{Name: name, Bind: bind, Zone: m.Zone, SharedPort: sharedPort}}
				}
				return site.Join(cmd.Context(), token, part, confirmedStopped)
			}
			err = join()
			if tag && fleet.ReasonOf(err) == hosts.WasRemoved {
				if err := site.SetAside(m.ID); err != nil {
					return err
				}
				err = join()
			}
			if err != nil {
				return err
			}
			return g.print(cmd, map[string]string{"name": name, "dir": args[0]}, func(w io.Writer) {
				fmt.Fprintf(w, "%s has joined. Run it with: requorum serve %s\n", name, shellWord(args[0]))
			})
		},
	}
	f := cmd.Flags()
	f.StringVar(&name, "name", "", "its `NAME` in the fleet (default: the host's)")
	f.StringVar((*string)(&m.Zone), "zone", "", "its `ZONE`. A gateway prefers the members there")
	f.StringVar((*string)(&m.Rack), "rack", "", "its `RACK` (default: one for the whole zone)")
	f.StringVar((*string)(&m.Pool), "pool", "", "the `POOL` whose clusters alone it runs (default: those that name no pool)")
	f.StringVar(&m.Host, "host", "", "the IP address or name by which others reach it")
	f.IntVar(&m.Port, "port", hosts.DefaultPort, "the first of its ports. It uses 10, and 6 more for each volume of its capacity")
	f.IntVar(&m.Capacity, "capacity", defaultCapacity, "the most volumes that it may have")
	f.BoolVar(&tag, "tag", false, "add a tag of DIR's own to the name, so that a new disk, or the empty disk of a removed machine, joins as a new machine")
	f.BoolVar(&confirmedStopped, "confirm-stopped", false, "for a new --host: confirm that neither the machine nor its members run at the old one")
	f.BoolVar(&gateway, "gateway", false, "join as a gateway")
	f.StringVar(&bind, "bind", "127.0.0.1", "the `ADDRESS` on which a gateway listens for clients")
	f.Uint16Var(&sharedPort, "shared-port", 0, "a `PORT` on which a gateway also serves every cluster, to clients that dial it as CLUSTER.DOMAIN. The fleet's --endpoint must have that form")
	f.StringVar(&tokenFile, "token-file", "", "read the token from a `FILE`")
	return cmd
}

// defaultToSite gives the flags that were left out the values with which the site last joined.
func defaultToSite(cmd *cobra.Command, site hosts.Site, tagged bool) (err error) {
	was, _ := site.Read() // Join reports a failure
	var had map[string]any
	if m := was.Machine; m != nil {
		had = map[string]any{"name": m.ID, "rack": m.Rack, "pool": m.Pool, "port": m.Port, "capacity": m.Capacity}
	} else if g := was.Gateway; g != nil {
		had = map[string]any{"name": g.Name, "zone": g.Zone, "bind": g.Bind, "shared-port": g.SharedPort}
	}
	if tagged { // pods always confirm that they have stopped, so one with a copy of another's disk must not take its name
		delete(had, "name")
	}
	for flag, value := range had {
		if !cmd.Flags().Changed(flag) {
			err = errors.Join(err, cmd.Flags().Set(flag, fmt.Sprint(value)))
		}
	}
	return err
}

// readToken takes none from the command line, which other users can see.
func readToken(cmd *cobra.Command, path string) (hosts.Token, error) {
	in := cmd.InOrStdin()
	if path != "" {
		f, err := os.Open(path)
		if err != nil {
			return "", fleet.Refuse(fleet.Invalid, "%v", err)
		}
		defer f.Close()
		in = f
	} else if onTerminal(os.Stdin) {
		return "", fleet.Refuse(fleet.Invalid, "pipe the output of `requorum token` to this command, or give --token-file")
	}
	text, err := io.ReadAll(io.LimitReader(in, maxTokenBytes))
	return hosts.Token(strings.TrimSpace(string(text))), err
}

type machineRow struct {
	hosts.MachineState
	Disk   room.Disk   `json:"disk,omitzero"`
	Memory room.Memory `json:"memory,omitzero"`
	// Health is that of its rack or zone, or else says that the machine itself is slow. Slow then says why.
	Health string         `json:"health,omitempty"`
	Slow   string         `json:"slow,omitempty"`
	Strain strain.Reading `json:"strain,omitzero"`
}

func withRoom(joined []hosts.MachineState, view api.Overview) []machineRow {
	views, rows := map[fleet.MachineID]api.MachineView{}, []machineRow{}
	for _, m := range view.Machines {
		views[m.ID] = m
	}
	for _, m := range joined {
		seen, health := views[m.ID], view.Verdict.Of(fleet.Site{Zone: m.Zone, Rack: m.Rack, Machine: m.ID})
		if seen.Slow != "" {
			health = cmp.Or(health, "slow")
		}
		rows = append(rows, machineRow{m, seen.Room.Disk, seen.Room.Memory, string(health), seen.Slow, seen.Strain})
	}
	return rows
}

func machinesCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "machines", Short: "List the machines that have joined, with their releases and free bytes", Args: cobra.NoArgs,
		Example: "  requorum machines",
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			joined, err := access.Read(cmd.Context(), client, hosts.ListMachines, rpc.None{})
			if err != nil {
				return onlyOnHosts(err)
			}
			view, _ := client.Overview(cmd.Context()) // without it the bytes and the health are left out
			all := withRoom(joined, view)
			return g.print(cmd, all, func(w io.Writer) {
				table := newColumns(w, "NAME", "ZONE", "RACK", "HOST", "VOLUMES", "STATE", "MIRRORS", "RELEASE", "DISK FREE", "MEMORY FREE", "POOL")
				for _, m := range all {
					state := cmp.Or(m.Health, "answers")
					if m.Expired {
						state = "silent, certificate expired"
					} else if m.Silent {
						state = "silent"
					}
					table.row(m.ID, m.Zone, m.Rack, m.Host, fmt.Sprintf("%d of %d", m.Volumes, m.Capacity), state, m.Mirrors, orDash(m.Release),
						partOf(m.Disk.Free, m.Disk.Size), partOf(m.Memory.Free, m.Memory.Size), orDash(string(m.Pool)))
				}
				table.flush()
			})
		}),
	}
	var req hosts.Removal
	remove := &cobra.Command{
		Use: "remove MACHINE", Short: "Remove a machine for good, and revoke its certificate",
		Long:    "Remove a machine that `requorum drain` has emptied. One that is dead and still has volumes or mirrors needs --destroyed.",
		Example: "  requorum drain host7 && requorum machines remove host7",
		Args:    cobra.ExactArgs(1),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			req.Machine = fleet.MachineID(args[0])
			if _, err := access.Change(cmd.Context(), client, hosts.RemoveMachine, req); err != nil {
				return onlyOnHosts(err)
			}
			return g.print(cmd, req, func(w io.Writer) { fmt.Fprintf(w, "Removed %s. Its name can't be used again.\n", req.Machine) })
		}),
	}
	remove.Flags().BoolVar(&req.Destroyed, "destroyed", false, "confirm that its disk will never run again")
	cmd.AddCommand(remove)
	return cmd
}
