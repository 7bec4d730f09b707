package agent

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

// policyCopy outlives the ledger. The agent itself makes no use of it.
type policyCopy struct{ stateFile[fleet.PolicyCopy] }

func (f *policyCopy) keep(told fleet.PolicyCopy) error {
	f.mu.Lock()
	if told.Revision > f.value.Revision {
		f.value, f.dirty = told, true
	}
	f.mu.Unlock()
	return f.save()
}

func (f *policyCopy) read(context.Context, rpc.None) (fleet.PolicyCopy, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.value, nil
}
