package operator

import (
	"context"
	"fmt"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// raiseLeaseBound puts a longer lease on record before it is granted (rule 10). The store has it too, since a rebuilt ledger
// may find no volume that knows of it.
func (o *Operator) raiseLeaseBound(ctx context.Context, req api.LeaseBound) (none rpc.None, _ error) {
	name := req.Identity.Volume.Cluster()
	if caller := rpc.Caller(ctx); !o.has(fleet.MachineID(caller.Name), req.Identity.Volume) {
		return none, fleet.Refuse(fleet.Mismatch, "%s does not have the volume %s", caller, req.Identity.Volume)
	}
	read, err := o.store.Get(ctx, name)
	if err == nil && read.Will.At(fleet.WillInEffect) && read.Will.Heir == req.Identity { // it serves, and is about to be recorded
		if err = o.store.AwaitGeneration(ctx, name, req.Identity.Generation()); err == nil {
			read, err = o.store.Get(ctx, name)
		}
	}
	if err != nil {
		return none, err
	}
	r := read.Cluster // as it would be
	if refusal := r.RaiseLeaseBound(req.Identity, req.Longest); refusal != nil {
		return none, refusal
	}
	if err := o.backups.NoteLeaseBound(ctx, backup.Cluster{Name: name, UID: r.UID}, r.LeaseBound.Longest); err != nil {
		return none, fmt.Errorf("the backup store: %w", err)
	}
	return none, o.reportOn(ctx, read, plan.LongerLease{By: req.Identity, TTL: req.Longest}) // the agent asks again if the record has changed meanwhile
}
