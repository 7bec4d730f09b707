package agent

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

// policyCopy outlives the ledger. The agent itself uses only the fleet's version.
type policyCopy struct{ stateFile[fleet.PolicyCopy] }

func (f *policyCopy) keep(told fleet.PolicyCopy) error {
	f.mu.Lock()
	next := f.value
	if told.Revision > next.Revision {
		next = told
	}
	next.FleetVersion = max(f.value.FleetVersion, told.FleetVersion)
	f.value, f.dirty = next, f.dirty || next != f.value
	f.mu.Unlock()
	return f.save()
}

// fleetVersion is the highest that an operator has named in a grant. It survives a restart, and never falls.
func (f *policyCopy) fleetVersion() fleet.Version {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.value.FleetVersion
}

func (f *policyCopy) read(context.Context, rpc.None) (fleet.PolicyCopy, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.value, nil
}
