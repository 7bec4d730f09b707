package founding

import (
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// operatorPorts are those of an operator's that other parts dial: its own, and its ledger's.
const operatorPorts = 2

// hostFile has the host that a replacement was made for. A site with none is its operator's first.
func hostFile(site hosts.Site) string { return filepath.Join(string(site), "host") }

// Replacement makes a site for an operator whose disk or host is lost. With no host or zone it stays where moves has it.
// It has no replica of the ledger, so it votes only once the others have given it a copy.
func Replacement(site hosts.Site, id fleet.OperatorID, authority pki.Dir, part hosts.Part, moves rpc.Moves, host, zone string) error {
	if _, err := site.Credentials().PublicKey(); err != nil {
		return err
	}
	if err := moves.Teach(site.Credentials()); err != nil {
		return err
	}
	address := part.Operator.Peers[id]
	if host != "" && host != hostOf(site, address) || zone != "" && zone != moves.Zones(part.Operator.Peers, part.Operator.Zones)[id] {
		host, zone = cmp.Or(host, hostOf(site, address)), cmp.Or(zone, moves[address].Zone)
		first, text, _ := net.SplitHostPort(address) // Operator refuses one that can't be split
		port, _ := strconv.Atoi(text)
		move, at := rpc.Moves{}, max(moves[address].At+1, time.Now().UnixMicro())
		for i := range operatorPorts {
			move[net.JoinHostPort(first, strconv.Itoa(port+i))] = rpc.Move{Host: host, Zone: zone, At: at}
		}
		if err := move.Teach(site.Credentials()); err != nil {
			return err
		}
	}
	if rpc.MovesOf(site.Credentials())[address].Host != "" {
		if err := durable.WriteFile(hostFile(site), []byte(hostOf(site, address)), 0o600); err != nil {
			return err
		}
	}
	return Operator(site, id, authority, part)
}

// hostOf is where a site believes that an operator's address leads.
func hostOf(site hosts.Site, address string) string {
	host, _, _ := net.SplitHostPort(rpc.MovesOf(site.Credentials()).Follow(address)) // the operator refuses one that can't be split
	return host
}

// Home returns the host of a site's operator, which has the given address. It refuses once that has moved on from this site.
func Home(site hosts.Site, address string) (string, error) {
	own, _, _ := net.SplitHostPort(address) // the operator refuses one that can't be split
	moved := rpc.MovesOf(site.Credentials())[address].Host
	if moved == "" {
		return own, nil
	}
	if text, err := os.ReadFile(hostFile(site)); err == nil {
		own = string(text)
	} else if !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	if moved != own {
		return "", fleet.Refuse(fleet.Duplicate, "the operator in %s has been replaced by one on %s. Stop this one for good, and delete its directory once `requorum ledger status` shows every replica voting", site, moved)
	}
	return own, nil
}

// Recertify gives credentials to a site that has only the authority and the settings, as copied from another operator.
// It is the operator whose address this host has, and nothing listens on.
func Recertify(site hosts.Site, part hosts.Part) error {
	var free []fleet.OperatorID
	for id, address := range part.Operator.Peers {
		if l, err := net.Listen("tcp", address); err == nil {
			_ = l.Close()
			free = append(free, id)
		}
	}
	if len(free) != 1 {
		return fleet.Refuse(fleet.NotFound, "%s has no credentials, and this host's addresses don't show which operator it is: make its directory with `requorum operators replace`", site)
	}
	return Operator(site, free[0], pki.Dir(site.Authority()), part)
}
