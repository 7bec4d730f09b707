package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/control/founding"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/storeurl"
)

func init() { register(initCommand) }

const defaultOperatorPort = "7300"

func initCommand(g *globals) *cobra.Command {
	var operators []string
	var given intermediateFlags
	part := hosts.Part{Operator: &hosts.Operator{Peers: map[fleet.OperatorID]string{}, Zones: fleet.OperatorZones{}}}
	cmd := &cobra.Command{
		Use: "init --operator ZONE=HOST... --backup-url URL", Short: "Make a new fleet's authority and ledger, for plain hosts",
		Long: "Make a fleet's certificate authority and its ledger, once. --dir gets your credentials, the authority, and a\n" +
			"directory for each operator, which you move to its host. Machines then enrol with `requorum join`.",
		Example: "  requorum init --operator a=10.0.1.5 --operator b=10.0.2.5 --operator c=10.0.3.5 --backup-url 's3://backups?region=eu-west-1'",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(readOperators(operators, part.Operator), checkSetup(part)); err != nil {
				return err
			}
			authority, err := given.read()
			if err != nil {
				return err
			}
			if err := found(g.dir, part, authority); err != nil {
				return err
			}
			return g.print(cmd, part.Operator, func(w io.Writer) {
				fmt.Fprintf(w, "Made a fleet in %s. Keep its authority secret. Move each of these to /var/lib/requorum/operator on its host:\n", g.dir)
				table := newColumns(w)
				for i, address := range part.Operator.Addresses() {
					table.row("  "+filepath.Join(g.dir, "operators", fmt.Sprint("op", i)), address)
				}
				table.flush()
				fmt.Fprintf(w, "Start it there with: systemctl enable --now requorum@operator\nThen: %s\n", g.command("token"))
				if c := part.Operator.Zones.Concentration(); c != nil {
					fmt.Fprintf(w, "Zone %s holds %d of %s. If it dies, every recovery needs the backup store.\n", c.Zone, c.Operators, counted(c.Of, "operator"))
				}
			})
		},
	}
	given.add(cmd)
	f := cmd.Flags()
	f.StringArrayVar(&operators, "operator", nil, "an operator as `ZONE=HOST`[:PORT]; give 3 or 5. Each uses three ports, from "+defaultOperatorPort)
	f.StringVar(&part.BackupURL, "backup-url", "", "the backup store: an s3:// or azblob:// `URL`, or a directory that every host mounts")
	f.StringVar((*string)(&part.Operator.Clocks), "clocks", string(fleet.ClocksMayStop), "run, if the machines' clocks go on through a pause; a paused VM's may-stop")
	f.StringVar(&part.Operator.Endpoint, "endpoint", hosts.DefaultEndpoint, "the `ADDRESS` by which clients reach their gateway, or {cluster}.DOMAIN:PORT for its shared port")
	for _, name := range []string{"operator", "backup-url"} {
		_ = cmd.MarkFlagRequired(name) // fails only for a flag that does not exist
	}
	return cmd
}

func readOperators(given []string, into *hosts.Operator) error {
	for i, text := range given {
		zone, address, found := strings.Cut(text, "=")
		if !found {
			return fleet.Refuse(fleet.Invalid, "--operator must be ZONE=HOST or ZONE=HOST:PORT, not %.80q", text)
		}
		host, port, err := net.SplitHostPort(address)
		if err != nil {
			host, port = strings.Trim(address, "[]"), defaultOperatorPort
		}
		if err := cmp.Or(hosts.CheckName("a zone", zone), hosts.CheckHost(host)); err != nil {
			return err
		}
		id := fleet.OperatorID(fmt.Sprint("op", i))
		into.Peers[id], into.Zones[id] = net.JoinHostPort(host, port), zone
	}
	return nil
}

func checkSetup(p hosts.Part) error {
	switch clocks := p.Operator.Clocks; {
	case clocks != fleet.ClocksRun && clocks != fleet.ClocksMayStop:
		return fleet.Refuse(fleet.Invalid, "--clocks must be %s or %s, not %.60q", fleet.ClocksRun, fleet.ClocksMayStop, clocks)
	case !isEndpoint(p.Operator.Endpoint):
		return fleet.Refuse(fleet.Invalid, "--endpoint must be like %s, or {cluster}.DOMAIN:PORT for a shared port, not %.80q", hosts.DefaultEndpoint, p.Operator.Endpoint)
	case !filepath.IsAbs(p.BackupURL) && !storeurl.IsURL(p.BackupURL), strings.HasPrefix(p.BackupURL, "file:") && !strings.HasPrefix(p.BackupURL, "file:///"):
		return fleet.Refuse(fleet.Invalid, "--backup-url must be an absolute path, %s, not %.80q", storeurl.Forms, p.BackupURL)
	}
	return storeurl.CheckKey(p.BackupURL)
}

// isEndpoint reports whether an address tells a gateway which cluster is meant, by its port or by its first label.
func isEndpoint(address string) bool {
	host, port, _ := net.SplitHostPort(address) // one that can't be split has no host
	domain, named := strings.CutPrefix(host, "{cluster}.")
	number, err := strconv.ParseUint(port, 10, 16)
	if named && net.ParseIP(domain) != nil {
		return false
	}
	return hosts.CheckHost(domain) == nil && (port == "{port}" || named && err == nil && number != 0)
}

// found builds the fleet in a draft, so that a failure leaves nothing.
func found(dir string, part hosts.Part, company pki.Intermediate) error {
	dir = filepath.Clean(dir)
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fleet.Refuse(fleet.Invalid, "%s is not empty, and a fleet is made only once: name another directory with --dir", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(dir, ".new")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	keys := pki.Dir(filepath.Join(draft, "authority"))
	authority, err := company.CreateAuthority(string(keys))
	if err != nil {
		return err
	}
	for id := range part.Operator.Peers {
		site := hosts.Site(filepath.Join(draft, "operators", string(id)))
		if err := founding.Ledger(site, id, part); err != nil {
			return err
		}
		if err := founding.Operator(site, id, keys, part); err != nil {
			return err
		}
	}
	err = access.Write(draft, part.Operator.Addresses(), authority, cmp.Or(os.Getenv("USER"), "admin"))
	err = cmp.Or(err, keptPart(draft).Write(part))
	for _, name := range []string{"authority", "operators", "access"} {
		if err == nil {
			err = os.Rename(filepath.Join(draft, name), filepath.Join(dir, name))
		}
	}
	return errors.Join(err, durable.Sync(dir))
}
