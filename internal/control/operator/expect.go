package operator

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A keeper must read the ledger before it answers a new mirror's member (rule 12). In a hot recovery it begins that
// read while the verdict is being written, and has its answer when the source is told to go on.

// forewarnKeepers waits for nothing. A keeper that misses it asks when the member comes.
func (o *Operator) forewarnKeepers(ctx context.Context, next *fleet.Cluster) {
	for _, m := range next.Mirrors {
		if m.Of.Generation() == next.Generation {
			go ask(ctx, ledgerTimeout, api.ExpectMirror, o.Agents, o.hints.machine(m.Keeper).Agent, mirror.Ref{ID: m.ID, Of: m.Of}) //nolint:errcheck // as above
		}
	}
}

// judgeExpected answers from a record that is no older than a read which began after the keeper asked.
func (o *Operator) judgeExpected(ctx context.Context, ref mirror.Ref) (mirror.Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	o.inventory.awaitFirst(ctx) // which may show that the ledger is an old copy
	if err := o.store.Sync(ctx); err != nil {
		return mirror.Standing{}, err
	}
	if err := o.store.AwaitGeneration(ctx, ref.Of.Volume.Cluster(), ref.Of.Generation()); err != nil {
		return mirror.Standing{}, err
	}
	return o.store.JudgeMirror(o.hints.floorsOf, fleet.MachineID(rpc.Caller(ctx).Name), ref), nil
}
