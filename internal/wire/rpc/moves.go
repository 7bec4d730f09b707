package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
)

// Moves says which operators are no longer on their first hosts. An operator's first host:port stays its name, in
// settings, certificates and the ledger, so only a dialler needs to know. Each part keeps these beside its credentials.
type Moves map[string]Move

// Move is where an address now leads.
type Move struct {
	Host string `json:"host"`
	// Zone is set once the operator is no longer in its first.
	Zone string `json:"zone,omitzero"`
	// At orders the moves of one address, in Unix microseconds.
	At int64 `json:"at"`
}

const movesFile, plansFile = "moves.json", "planned-moves.json"

// MovesOf returns those that a part knows. If its file is damaged it knows none, and learns them again.
func MovesOf(part pki.Dir) Moves { return readMoves(part, movesFile) }

// PlansOf returns moves that were prepared, and may never be made. They say only where to look for an operator.
func PlansOf(part pki.Dir) Moves { return readMoves(part, plansFile) }

func readMoves(part pki.Dir, file string) Moves {
	var moves Moves
	if text, err := os.ReadFile(filepath.Join(string(part), file)); err != nil || json.Unmarshal(text, &moves) != nil || moves == nil {
		return Moves{}
	}
	return moves
}

// Add takes in the moves that are later than its own, and reports whether there were any.
func (m Moves) Add(more Moves) (news bool) {
	for address, move := range more {
		if own := m[address]; move.At > own.At || move.At == own.At && own.Zone == "" && move.Zone != "" {
			m[address], news = move, true
		}
	}
	return news
}

// WithoutZones is the form for a request, since release 0.1 refuses one that has a zone. Zones travel in the replies.
func (m Moves) WithoutZones() Moves {
	plain := make(Moves, len(m))
	for address, move := range m {
		plain[address] = Move{Host: move.Host, At: move.At}
	}
	return plain
}

// Zones returns where the operators are now, given their first addresses and zones.
func (m Moves) Zones(addresses map[fleet.OperatorID]string, first fleet.OperatorZones) fleet.OperatorZones {
	zones := maps.Clone(first)
	for id, zone := range first {
		zones[id] = cmp.Or(m[addresses[id]].Zone, zone)
	}
	return zones
}

var learning sync.Mutex

// Teach gives a part the moves that are later than its own.
func (m Moves) Teach(part pki.Dir) error { return m.addTo(part, movesFile) }

// Plan adds the moves to a part's plans.
func (m Moves) Plan(part pki.Dir) error { return m.addTo(part, plansFile) }

func (m Moves) addTo(part pki.Dir, file string) error {
	if len(m) == 0 {
		return nil
	}
	learning.Lock()
	defer learning.Unlock()
	known := readMoves(part, file)
	if !known.Add(m) {
		return nil
	}
	text, _ := json.Marshal(known) // it has only strings and numbers
	return durable.WriteFile(filepath.Join(string(part), file), text, 0o644)
}

// Follow returns the host:port to dial for an address.
func (m Moves) Follow(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && m[address].Host != "" {
		return net.JoinHostPort(m[address].Host, port)
	}
	return address
}

func dialler(creds *pki.Credentials, server pki.Role) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		if server == pki.Operator {
			address = MovesOf(creds.Dir).Follow(address)
		}
		return kernel.DialWith(ctx, &net.Dialer{Timeout: dialTimeout}, address)
	}
}
