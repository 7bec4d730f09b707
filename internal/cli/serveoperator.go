package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"requorum/internal/control/founding"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

// homeEvery is how often an operator checks that it has not been replaced.
const homeEvery = 250 * time.Millisecond

func serveOperator(ctx context.Context, operator *cobra.Command, site hosts.Site, p hosts.Part, more []string) error {
	address, err := certify(site, p)
	if err != nil {
		return err
	}
	home, err := founding.Home(site, address)
	if err != nil {
		return err
	}
	flags := []string{
		"--state", string(site), "--credentials", string(site.Credentials()), "--authority", site.Authority(), "--backup-url", p.BackupURL,
		"--clocks", string(p.Operator.Clocks), "--endpoint", p.Operator.Endpoint, "--bind", cmp.Or(p.Operator.Bind, home),
	}
	if installation, err := os.ReadFile(site.Installation()); err == nil {
		flags = append(flags, "--installation", string(installation))
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for id, address := range p.Operator.Peers {
		flags = append(flags, "--peers", fmt.Sprint(id, "=", address), "--peer-zones", fmt.Sprint(id, "=", p.Operator.Zones[id]))
	}
	if err := parsePart(operator, append(flags, more...)); err != nil {
		return err
	}
	installation := operator.Flag("installation").Value.String()
	ctx, stop := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer stop()
		operator.SetContext(ctx)
		return operator.RunE(operator, nil)
	})
	group.Go(func() error { return publishMoves(ctx, site, p, installation) })
	group.Go(func() error { return awaitReplacement(ctx, site, address) })
	return group.Wait()
}

// awaitReplacement returns a refusal once the operator has heard that it has been replaced on another host.
func awaitReplacement(ctx context.Context, site hosts.Site, address string) error {
	for tick := time.Tick(homeEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		if _, err := founding.Home(site, address); fleet.ReasonOf(err) != "" {
			return err
		}
	}
}

// certify gives an operator a new certificate if it has none, was off for a long time, or has another address, which it returns.
// It has the authority.
func certify(site hosts.Site, p hosts.Part) (address string, _ error) {
	if _, err := os.Stat(site.Credentials().Cert()); errors.Is(err, os.ErrNotExist) {
		if err := founding.Recertify(site, p); err != nil {
			return "", err
		}
	}
	creds, err := pki.Load(site.Credentials())
	if err != nil {
		return "", err
	}
	address, valid := p.Operator.Peers[fleet.OperatorID(creds.Identity.Name)], creds.Hosts
	// Other parts go on checking its first host. Callers of the API check the one that they dial.
	home, err := founding.Home(site, address)
	if err != nil {
		return "", err
	}
	if first, _, err := net.SplitHostPort(address); err == nil && (!slices.Contains(valid, first) || !slices.Contains(valid, home)) {
		valid = slices.Compact([]string{first, home})
	} else if !site.Expired() {
		return address, nil
	}
	authority, err := pki.LoadAuthority(site.Authority())
	if err != nil {
		return "", err
	}
	return address, authority.Issue(site.Credentials(), creds.Identity, valid...)
}
