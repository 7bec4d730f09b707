package ledger

import (
	"maps"
	"net"
	"slices"
	"strconv"

	"requorum/internal/core/fleet"
)

// peers maps each replica to the host:port of its ledger.
type peers map[fleet.OperatorID]string

// peersOf checks the operators' rpc addresses, and returns their ledgers'.
func peersOf(self fleet.OperatorID, operators map[fleet.OperatorID]string) (peers, error) {
	if n := len(operators); n != 1 && n != 3 && n != 5 {
		return nil, fleet.Refuse(fleet.Invalid, "the ledger needs 1, 3 or 5 operators, not %d", n)
	}
	if _, ok := operators[self]; !ok {
		return nil, fleet.Refuse(fleet.Invalid, "operator %q is not among the peers", self)
	}
	p := peers{}
	for name, address := range operators {
		address, err := ledgerAddress(address)
		if err != nil {
			return nil, err
		}
		if other, taken := p.at("https://" + address); taken {
			return nil, fleet.Refuse(fleet.Invalid, "%s and %s have the same address", name, other)
		}
		p[name] = address
	}
	return p, nil
}

func (p peers) names() []fleet.OperatorID { return slices.Sorted(maps.Keys(p)) }

func (p peers) url(name fleet.OperatorID) string { return "https://" + p[name] }

// at returns the replica that has a peer URL.
func (p peers) at(url string) (fleet.OperatorID, bool) {
	for name := range p {
		if p.url(name) == url {
			return name, true
		}
	}
	return "", false
}

// ledgerAddress returns the host:port of the ledger of the operator at an rpc host:port.
func ledgerAddress(operator string) (string, error) {
	host, text, _ := net.SplitHostPort(operator)
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || host == "" || port == 0 || port == 65535 {
		return "", fleet.Refuse(fleet.Invalid, "an operator's address must be host:port with a port from 1 to 65534, not %q", operator)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port+1, 10)), nil
}
