package hosts

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

// Site is the directory of one part: an operator, a machine or a gateway. It has all that the part
// needs in order to run.
type Site string

// Credentials is where the part's key and certificate are.
func (s Site) Credentials() pki.Dir { return pki.Dir(filepath.Join(string(s), "credentials")) }

// Authority is where an operator has the fleet's.
func (s Site) Authority() string { return filepath.Join(string(s), "authority") }

// Ledger is where an operator has its replica.
func (s Site) Ledger() string { return filepath.Join(string(s), "ledger") }

// Installation is a file in which a platform may say, at each start of an operator, where the fleet runs.
func (s Site) Installation() string { return filepath.Join(string(s), "installation") }

func (s Site) partPath() string { return filepath.Join(string(s), "part.json") }

const partFormat = 1

// Part is a site's settings. One of Operator, Machine and Gateway is set.
type Part struct {
	Format   int       `json:"format"`
	Operator *Operator `json:"operator,omitempty"`
	Machine  *Machine  `json:"machine,omitempty"`
	Gateway  *Gateway  `json:"gateway,omitempty"`
	// Operators are their addresses, for a machine or gateway.
	Operators []string `json:"operators,omitempty"`
	BackupURL string   `json:"backupURL,omitempty"`
}

// Operator is the same for all of a fleet's.
type Operator struct {
	Peers    map[fleet.OperatorID]string `json:"peers"`
	Zones    fleet.OperatorZones         `json:"zones"`
	Clocks   fleet.Clocks                `json:"clocks"`
	Endpoint string                      `json:"endpoint,omitempty"`
	// Bind is the host to listen on, if that is not the one in Peers.
	Bind string `json:"bind,omitempty"`
}

// Addresses returns each operator's host:port, in the order of their names.
func (o Operator) Addresses() (all []string) {
	for _, id := range slices.Sorted(maps.Keys(o.Peers)) {
		all = append(all, o.Peers[id])
	}
	return all
}

// Gateway says where clients reach it.
type Gateway struct {
	Name string `json:"name"`
	Bind string `json:"bind"`
	// Zone, if set, is the one that it runs in.
	Zone fleet.Zone `json:"zone,omitempty"`
	// SharedPort, if set, takes the clients of every cluster, by the name that each has dialled.
	SharedPort uint16 `json:"sharedPort,omitzero"`
}

// Read returns the site's settings. It refuses with NotFound if it has none.
func (s Site) Read() (p Part, _ error) {
	text, err := os.ReadFile(s.partPath())
	if errors.Is(err, fs.ErrNotExist) {
		return p, fleet.Refuse(fleet.NotFound, "%s holds no part of a fleet. If its disk is mounted, make one with `requorum join`, or copy an operator's from `requorum init`", s)
	} else if err != nil {
		return p, err
	}
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	if err := strict.Decode(&p); err != nil {
		return p, fleet.Refuse(fleet.Invalid, "%s: %v", s.partPath(), err)
	}
	if p.Format != partFormat {
		return p, fleet.Refuse(fleet.Invalid, "%s has format %d, and this program reads format %d", s.partPath(), p.Format, partFormat)
	}
	return p, nil
}

// Write stores the site's settings.
func (s Site) Write(p Part) error {
	p.Format = partFormat
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(s.partPath(), append(text, '\n'), 0o600)
}

// Join enrols the site as the part's machine or gateway. It can be repeated, as for a new address or
// a certificate that has run out, and keeps the site's key and volumes. confirmedStopped is as in Enrolment.
func (s Site) Join(ctx context.Context, token Token, p Part, confirmedStopped bool) error {
	was, err := s.Read()
	switch {
	case fleet.ReasonOf(err) == fleet.NotFound:
	case err != nil:
		return err
	case was.Operator != nil || (was.Machine == nil) != (p.Machine == nil):
		return fleet.Refuse(fleet.Invalid, "%s belongs to another part of a fleet: give each part a directory of its own", s)
	case was.Machine != nil && was.Machine.ID != p.Machine.ID:
		return fleet.Refuse(fleet.Invalid, "%s has the volumes of the machine %s, whose name can't change: give --name %[2]s, and no --tag", s, was.Machine.ID)
	}
	request := Enrolment{Machine: p.Machine, ConfirmedStopped: confirmedStopped, Again: was.Machine != nil}
	if p.Machine == nil {
		request.Gateway = p.Gateway.Name
	} else if err := p.Machine.Check(); err != nil {
		return err
	}
	if request.PublicKey, err = s.Credentials().PublicKey(); err != nil {
		return err
	}
	enrolled, operators, err := token.enrol(ctx, request, s.Credentials())
	if err != nil {
		return err
	}
	if was.Machine != nil && was.Machine.Host != p.Machine.Host {
		// The members' certificates name the old address. The agent gets new ones.
		if err := os.RemoveAll(filepath.Join(orchestrator.MachineDir(s).State(), "members")); err != nil {
			return err
		}
	}
	if err := s.Credentials().Install(enrolled.Signed); err != nil {
		return fmt.Errorf("store the certificate: %w", err)
	}
	p.Operators, p.BackupURL = operators, enrolled.BackupURL
	return s.Write(p)
}

// Expired reports whether the site's certificate has run out, or is missing.
func (s Site) Expired() bool {
	_, expiry := s.Credentials().Deadlines()
	return time.Now().After(expiry)
}
