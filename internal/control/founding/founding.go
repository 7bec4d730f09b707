// Package founding makes the directories that a new fleet's operators start from.
package founding

import (
	"errors"
	"net"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

// Operator gives a site the fleet's authority, and one operator's certificate and settings. It can be
// repeated. The site has no replica of the ledger, so the others give it a copy, unless Ledger is called.
func Operator(site hosts.Site, id fleet.OperatorID, authority pki.Dir, part hosts.Part) error {
	host, _, err := net.SplitHostPort(part.Operator.Peers[id])
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "%s is not one of the fleet's operators", id)
	}
	if err := pki.Dir(site.Authority()).CopyAuthority(authority); err != nil {
		return err
	}
	signer, err := pki.LoadAuthority(string(authority))
	if err != nil {
		return err
	}
	return errors.Join(signer.Issue(site.Credentials(), pki.Identity{Role: pki.Operator, Name: string(id)}, host), site.Write(part))
}

// Ledger gives a site its replica of a new, empty ledger. Call it once in a fleet's life for each operator.
func Ledger(site hosts.Site, id fleet.OperatorID, part hosts.Part) error {
	return ledger.Create(site.Ledger(), id, part.Operator.Peers)
}
