package operator

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

const (
	// specsEvery is well within a round of the archive, so a lost site's specs are as fresh as its data.
	specsEvery = 500 * time.Millisecond
	// untoldPerRound keeps a replica that has just taken thousands of clusters over from delaying a change.
	untoldPerRound = 16
)

// toldSpec is a spec as this replica has last seen it.
type toldSpec struct {
	spec           fleet.Spec
	lapses         int
	deleting, told bool
}

// tellSpecs sees that the backup store has the present spec of each owned cluster, for the restore of a lost site.
// So it does for a deletion, which may wait for long before its record goes, and for the lapse of an override.
// Machines are told of a deletion that the store does not take.
// A replica can't know what the last owner had yet to tell, so it tells each once.
func (o *Operator) tellSpecs(ctx context.Context) {
	known := map[fleet.ClusterUID]*toldSpec{}
	var retry, ownedSince time.Time
	every(ctx, specsEvery, func() {
		if since := o.backups.OwnedSince(); !since.Equal(ownedSince) {
			ownedSince = since
			for _, last := range known {
				last.told = false
			}
		}
		var changed, untold []ledger.Record
		owned := make(map[fleet.ClusterUID]*toldSpec, len(known))
		for r := range o.store.Each {
			if r.Opened == 0 || r.Inherited || r.Hold != nil && (!r.Deleting || !r.KnowsUID()) || o.peers.owner(r.Spec.Name) != o.id {
				continue
			}
			if owned[r.UID] = known[r.UID]; owned[r.UID] == nil {
				owned[r.UID] = &toldSpec{spec: r.Spec, lapses: len(r.Lapsed)}
			}
			if last := owned[r.UID]; last.deleting != r.Deleting || last.lapses != len(r.Lapsed) || !reflect.DeepEqual(&last.spec, &r.Spec) {
				changed = append(changed, *r)
			} else if !last.told && len(untold) < untoldPerRound {
				untold = append(untold, *r)
			}
		}
		known = owned
		for _, r := range append(changed, untold...) {
			if time.Now().Before(retry) {
				return
			}
			_, err := within(ctx, tidyTimeout, func(ctx context.Context) (rpc.None, error) {
				return rpc.None{}, errors.Join(o.backups.PutSpec(ctx, o.store.CopyOf(r)), o.withdrawDeletion(ctx, r.Cluster))
			})
			// One that fails goes behind the changes, so that it holds none up.
			*known[r.UID] = toldSpec{r.Spec, len(r.Lapsed), r.Deleting, err == nil}
			if err != nil {
				slog.Debug("the backup store has yet to hear of a spec", "cluster", r.Spec.Name, "error", err)
				retry = time.Now().Add(tellEvery)
			}
			if err != nil && r.Deleting {
				if err := o.store.TellMachinesOfDeletionOrder(ctx, r); err != nil {
					slog.Debug("machines have yet to hear of a deletion", "cluster", r.Spec.Name, "error", err)
				}
			}
		}
	})
}
