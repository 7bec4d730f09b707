package agent

import (
	"context"
	"slices"

	"requorum/internal/wire/rpc"
)

// maxDeletions is more than a fleet deletes in one outage of its backup store, which is told of them when it is back.
const maxDeletions = 4096

// deletions are the last that were ordered, or carried out, while the backup store was down. They outlive the ledger here.
type deletions[Note comparable] struct {
	stateFile[[]Note]
}

func (d *deletions[Note]) note(_ context.Context, c Note) (rpc.None, error) {
	d.mu.Lock()
	if !slices.Contains(d.value, c) {
		d.value, d.dirty = append(d.value[max(0, len(d.value)+1-maxDeletions):], c), true
	}
	d.mu.Unlock()
	return rpc.None{}, d.save()
}

func (d *deletions[Note]) list(context.Context, rpc.None) ([]Note, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.value), nil
}
