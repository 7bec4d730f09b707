package operator

import (
	"context"
	"log/slog"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
)

// The operator's part in rule 18: what it asks before a volume is destroyed, and what it does about a mirror that is on no record.

func (o *Operator) clearForDeletion(ctx context.Context, e reconcile.ClearForDeletion) error {
	_, err := api.ClearForDeletion.Call(ctx, o.Agents, o.hints.machine(e.Machine).Agent, e.Volume)
	return err
}

// wasDeleted reports whether a deletion covers a copy that its cluster's record does not list. It takes a failure for no, which only keeps more.
func (o *Operator) wasDeleted(ctx context.Context, id fleet.Identity) bool {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	deleted, err := o.store.MayDestroyStrays(ctx, id.Volume.Cluster(), id.UID)
	return err == nil && deleted
}

func (o *Operator) findDeleted(ctx context.Context, log fleet.LogOwner) (fleet.ClusterUID, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return o.store.FindDeleted(ctx, log)
}

// lives reports whether a cluster is on record, with no order to delete it.
func (o *Operator) lives(uid fleet.ClusterUID) bool {
	for r := range o.store.Each {
		if r.UID == uid {
			return !r.Deleting
		}
	}
	return false
}

// judgeUnlisted answers for a mirror that no record has. Only the deletion of its cluster is an order to destroy it.
// Any other goes back on record, so that it is read and accounted for like the rest.
func (o *Operator) judgeUnlisted(ctx context.Context, keeper fleet.MachineID, ref mirror.Ref) mirror.Standing {
	if r, exists := o.store.Peek(ref.Of.Volume.Cluster()); !exists || r.UID != ref.Of.UID {
		return mirror.Standing{Unwanted: ref.Of.UID != "" && o.wasDeleted(ctx, ref.Of)}
	}
	go func() { // the keeper may be asking for a member that waits
		if err := o.listFound(context.WithoutCancel(ctx), keeper, ref); err != nil {
			slog.Debug("a mirror that is on no record was not listed", "mirror", ref.ID, "keeper", keeper, "error", err)
		}
	}()
	return mirror.Standing{}
}

// listFound tries once, since the keeper soon asks again.
func (o *Operator) listFound(ctx context.Context, keeper fleet.MachineID, ref mirror.Ref) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	t, err := api.TestifyMirror.Call(ctx, o.Agents, o.hints.machine(keeper).Agent, message.TestifyMirrorRequest{ID: ref.ID})
	if err != nil || t.Unused { // a standby that no will names any more has nothing to account for
		return err
	}
	var record ledger.Record
	if record, err = o.store.Fresh(ctx, ref.Of.Volume.Cluster()); err != nil {
		return err
	}
	t.Machine = keeper // an agent speaks for no other machine
	return o.reportOn(ctx, record, plan.UnlistedMirror(t))
}
