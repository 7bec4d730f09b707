package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/control/rotation"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func init() { register(authorityCommand) }

func authorityCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "authority", Short: "Replace the fleet's certificate authority", Args: cobra.NoArgs,
		Example: "  requorum authority rotate\n  requorum authority status\n  requorum authority retire",
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(rotateCommand(g), authorityStatusCommand(g), retireCommand(g))
	return cmd
}

// driverFlags are those of both commands that need the authority's key.
type driverFlags struct {
	dir   string
	force bool
}

func (f *driverFlags) add(cmd *cobra.Command, force string) {
	cmd.Flags().StringVar(&f.dir, "authority", "", "the `DIR` of the fleet's certificate authority (default: authority in --dir)")
	cmd.Flags().BoolVar(&f.force, "force", false, force)
}

func (f *driverFlags) keys(g *globals) pki.Dir {
	return pki.Dir(cmp.Or(f.dir, filepath.Join(g.dir, "authority")))
}

// open returns a driver that has passed its checks.
func (f *driverFlags) open(cmd *cobra.Command, g *globals, client *access.Client) (d rotation.Driver, err error) {
	d = rotation.Driver{Client: client, Force: f.force, Say: func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }}
	if _, err := access.Read(cmd.Context(), client, api.CheckRotation, rpc.None{}); err != nil {
		return d, operatorsFirst(err)
	}
	if d.Authority, err = client.Authority(f.keys(g)); err != nil {
		return d, err
	}
	return d, d.Check(cmd.Context())
}

func rotateCommand(g *globals) *cobra.Command {
	var flags driverFlags
	var given intermediateFlags
	cmd := &cobra.Command{
		Use: "rotate [--authority-cert FILE --authority-key FILE]", Short: "Bring in a new authority beside the old one", Args: cobra.NoArgs,
		Long: "Bring in a new certificate authority: your company's intermediate, or else a new key. Both authorities' certificates\n" +
			"then work, until `requorum authority retire`. It needs the present authority's key, and every operator. If it fails, run it again.",
		Example: "  requorum authority rotate\n  requorum authority rotate --authority-cert etcd-2028.crt --authority-key etcd-2028.key",
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			next, err := given.read()
			if err != nil {
				return err
			}
			if how, err := os.ReadFile(rotation.ManagedFile(flags.keys(g))); err == nil {
				return fleet.Refuse(fleet.Invalid, "%s", how)
			}
			d, err := flags.open(cmd, g, client)
			if err != nil {
				return err
			}
			if resumed := d.Authority.Trust().UnderWay() && (!given.set() || d.Authority.IsNewest(next)); !resumed {
				rotations, err := d.Authority.Next(next)
				if err == nil {
					_, err = d.Authority.Adopt(rotations)
				}
				if err != nil {
					return err
				}
			}
			state, err := d.Introduce(cmd.Context())
			if err != nil {
				return err
			}
			return g.print(cmd, state, func(w io.Writer) {
				fmt.Fprintf(w, "The new key is in %s, so copy that directory to wherever you keep its spare.\n\n", flags.keys(g))
				g.writeAuthority(w, state)
			})
		}),
	}
	given.add(cmd)
	flags.add(cmd, "go on without machines and members that answer and can't follow")
	return cmd
}

func retireCommand(g *globals) *cobra.Command {
	var flags driverFlags
	cmd := &cobra.Command{
		Use: "retire [--force]", Short: "Refuse the old authority's certificates, for good", Args: cobra.NoArgs,
		Long: "End a rotation: give the operators, machines and members certificates of the new authority, and then refuse all\n" +
			"of the old one. It exits 3, and lists them, while anybody still uses the old one. If it fails, run it again.",
		Example: "  requorum authority retire",
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			d, err := flags.open(cmd, g, client)
			if err != nil {
				return err
			}
			state, err := d.Retire(cmd.Context())
			if errors.Is(err, rotation.ErrInUse) {
				return errors.Join(g.print(cmd, state, func(w io.Writer) { writeOldUsers(w, state.Users, false) }), err)
			} else if err != nil {
				return err
			}
			return g.print(cmd, state, func(w io.Writer) {
				fmt.Fprintln(w, "The old authority is retired, and its certificates open nothing.")
				if len(state.Users) > 0 {
					fmt.Fprint(w, "\nThese are shut out:\n")
					writeOldUsers(w, state.Users, true)
				}
			})
		}),
	}
	flags.add(cmd, "shut out those who still use the old authority")
	return cmd
}

func authorityStatusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show the authority, and who still uses the old one", Args: cobra.NoArgs,
		Example: "  requorum authority status",
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			state, err := access.Await(cmd.Context(), client, api.GetAuthority, rpc.None{})
			if err != nil {
				return operatorsFirst(err)
			}
			return g.print(cmd, state, func(w io.Writer) { g.writeAuthority(w, state) })
		}),
	}
}

func (g *globals) writeAuthority(w io.Writer, state api.Authority) {
	table, names := newColumns(w), []string{"present"}
	if len(state.InForce) > 1 {
		names = []string{"old", "new"}
	}
	table.row("AUTHORITY", "SUBJECT", "ISSUED BY", "KEY ID", "ENDS")
	for i, a := range state.InForce {
		table.row(names[i], oneLine(a.Subject), oneLine(cmp.Or(a.IssuedBy, "the fleet")), fmt.Sprintf("%.16s", a.KeyID), a.Ends.Format(time.DateOnly))
	}
	table.flush()
	if len(state.Behind) > 0 {
		fmt.Fprintf(w, "\nThese have yet to follow: %s\n", oneLine(firstFew(state.Behind, namesShown)))
	}
	if len(state.OwnClientCA) > 0 {
		fmt.Fprintf(w, "\nClients with certificates of their own are not listed. Give those of %s the new ca.pem from `requorum env`.\n", firstFew(state.OwnClientCA, namesShown))
	}
	switch {
	case !state.Trust.UnderWay() && len(state.Users) > 0:
		fmt.Fprint(w, "\nThese run, and are shut out:\n")
		writeOldUsers(w, state.Users, true)
	case !state.Trust.UnderWay():
	case state.Trust.Stage == pki.Announced:
		fmt.Fprintf(w, "\nThe new authority signs nothing yet. To go on: %s\n", g.command("authority rotate"))
	case len(state.Users) == 0:
		fmt.Fprintf(w, "\nNo client, person or gateway is known to use the old authority. To retire it: %s\n", g.command("authority retire"))
	default:
		fmt.Fprint(w, "\nThese still use the old authority:\n")
		writeOldUsers(w, state.Users, false)
		fmt.Fprintf(w, "\nOnce they have moved: %s\n", g.command("authority retire"))
	}
}

func writeOldUsers(w io.Writer, users []api.OldUser, retired bool) {
	table := newColumns(w)
	table.row("KIND", "NAME", "LAST SEEN", "WHAT TO DO")
	for _, u := range users {
		seen := time.Since(u.Seen).Round(time.Second).String() + " ago"
		if u.Seen.IsZero() {
			seen = "does not answer"
		}
		table.row(u.Kind, oneLine(u.Name), seen, oneLine(adviceFor(u, retired)))
	}
	table.flush()
}

func adviceFor(u api.OldUser, retired bool) string {
	part := u.Kind == api.SilentMachine || u.Kind == "gateway"
	switch {
	case u.Kind == "client" && u.User != "":
		return fmt.Sprintf("give it new files from `requorum env %s --user %s`", u.Name, shellWord(u.User))
	case u.Kind == "client":
		return fmt.Sprintf("give it new files from `requorum env %s`", u.Name)
	case part && retired:
		return "run `requorum join` there again"
	case u.Kind == api.SilentMachine:
		return "start it, or remove it with `requorum machines remove`"
	case part:
		return "nothing: it moves by itself while it runs"
	case retired:
		return fmt.Sprintf("run `requorum credentials %s --role %s --out DIR`", u.Name, u.Kind)
	}
	return "run any command with their directory, such as `requorum status --dir DIR`"
}
