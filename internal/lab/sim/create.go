package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
)

// maxBlockDraws bounds the search for a block of loopback addresses that no other fleet uses.
const maxBlockDraws = 50

// contents are what a fleet keeps in its directory. A new one is made only where none of them is.
// The layout, in sim, is moved into place last.
var contents = []string{"access", "authority", "credentials", "operators", "machines", "disks", "backups", "sim"}

// claimBlock lays a fleet out in a free block. The claim keeps other new fleets out of it until it
// is closed; by then this fleet's host listens there.
func claimBlock(file fleetfile.File) (*layout.Layout, io.Closer, error) {
	var failure error
	for range maxBlockDraws {
		l, err := layout.Local(file, rand.IntN(layout.Blocks))
		if err != nil {
			return nil, nil, err
		}
		claim, err := net.Listen("tcp", l.Hosts[0].At(-1))
		if err != nil {
			failure = err
			continue
		}
		probe, err := net.Listen("tcp", l.Hosts[0].Addr())
		if err == nil {
			return l, claim, probe.Close()
		}
		failure = errors.Join(err, claim.Close())
	}
	return nil, nil, fmt.Errorf("no loopback addresses are free: %w", failure)
}

// create makes the directory of a fleet on one host.
func create(dir layout.Dir, l *layout.Layout) error {
	for _, name := range contents {
		if _, err := os.Lstat(dir.Path(name)); !errors.Is(err, os.ErrNotExist) {
			return fleet.Refuse(fleet.Invalid, "%s is in the way of a new fleet: name another directory with --dir", dir.Path(name))
		}
	}
	draft, err := os.MkdirTemp(string(dir), ".new")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := writeSites(l, draft); err != nil {
		return err
	}
	for _, name := range contents {
		if err := os.Rename(filepath.Join(draft, l.Hosts[0].Host, name), dir.Path(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return durable.Sync(string(dir))
}

// Spread lays a new fleet out for many hosts, as one directory for each in out, named for the host.
// Zero gateways means as many as the clusters need.
func Spread(out string, hosts []string, gateways int, o Options) (*layout.Layout, error) {
	l, err := layout.Spread(*o.File, hosts, gateways)
	if err != nil {
		return nil, err
	}
	l.Bare, l.OperatorFlags, l.AgentFlags = o.Bare, o.OperatorFlags, o.AgentFlags
	if entries, _ := os.ReadDir(out); len(entries) > 0 {
		return nil, fleet.Refuse(fleet.Invalid, "%s is not empty", out)
	}
	if err := os.MkdirAll(out, 0o700); err != nil {
		return nil, err
	}
	return l, writeSites(l, out)
}

// writeSites makes a new authority and ledger, and each host's directory under out.
func writeSites(l *layout.Layout, out string) error {
	original := filepath.Join(out, ".authority")
	defer os.RemoveAll(original)
	authority, err := pki.CreateAuthority(original)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, h := range l.Hosts {
		site := layout.Site{Dir: layout.Dir(filepath.Join(out, h.Host)), Self: h.Host, Layout: l}
		group.Go(func() error { return errors.Join(certify(site, authority), site.Save()) })
	}
	err = group.Wait()
	for _, o := range l.Operators {
		dir := layout.Dir(filepath.Join(out, o.Host))
		err = errors.Join(err, os.MkdirAll(dir.Authority(), 0o700), os.MkdirAll(dir.Operator(o.ID), 0o700))
		for _, file := range []func(pki.Dir) string{pki.Dir.Cert, pki.Dir.Key, pki.Dir.IssuedLog} {
			if to := file(pki.Dir(dir.Authority())); err == nil {
				if err = os.Link(file(pki.Dir(original)), to); errors.Is(err, os.ErrExist) {
					err = nil
				}
			}
		}
		if err == nil && !l.Bare {
			err = ledger.Create(filepath.Join(dir.Operator(o.ID), "ledger"), o.ID, l.Peers())
		}
	}
	return err
}

// certify issues, or renews, the credentials of everything on a host.
func certify(site layout.Site, authority *pki.Authority) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	issue := func(dir pki.Dir, role pki.Role, name string, hosts ...string) {
		group.Go(func() error { return authority.Issue(dir, pki.Identity{Role: role, Name: name}, hosts...) })
	}
	var addresses, relays []string
	for _, m := range site.Machines {
		if relays = append(relays, m.Address); m.Host == site.Self {
			issue(site.Dir.Credentials(string(m.ID)), pki.Agent, string(m.ID), m.Address)
			addresses = append(addresses, m.Address)
		}
	}
	if len(addresses) > 0 {
		issue(site.Dir.Relay(), pki.Operator, "relay", slices.Compact(addresses)...)
	}
	// An agent's reports pass through a relay at its own address, so the operators answer there too.
	relays = slices.Compact(slices.Sorted(slices.Values(relays)))
	for _, o := range site.Operators {
		if o.Host == site.Self {
			issue(site.Dir.Credentials(string(o.ID)), pki.Operator, string(o.ID), append([]string{o.Address}, relays...)...)
		}
	}
	issue(site.Dir.Credentials("platform"), pki.Platform, site.Self, site.Self)
	roles := []pki.Role{pki.Viewer}
	if site.Self == site.Hosts[0].Host {
		roles = append(roles, pki.Admin)
	}
	return errors.Join(access.WriteRoles(string(site.Dir), site.OperatorAddrs(), authority, cmp.Or(os.Getenv("USER"), "admin"), roles...), group.Wait())
}
