package operator

import (
	"context"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

func beganFromSnapshot(o fleet.Origin) bool { return o.Backup != nil && !o.FromArchive() }

// takeBase backs a cluster up, unless the store has the snapshot that its record wants, and then strikes the want off.
func (o *Operator) takeBase(ctx context.Context, c fleet.Cluster) error {
	newest, err := within(ctx, tidyTimeout, func(ctx context.Context) (*fleet.Backup, error) {
		return o.backups.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	})
	// A record that can't be read is no reason to take none.
	if err != nil || newest == nil || newest.Applied.Term.Generation() < c.Baseless {
		if _, err := o.backUp(ctx, c, o.Backups.request(c)); err != nil {
			return err
		}
	}
	_, err = within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) {
		now, err := o.store.Get(ctx, c.Spec.Name)
		if err != nil || now.UID != c.UID || now.Baseless != c.Baseless {
			return now, err
		}
		now.Baseless = 0
		return o.store.Put(ctx, now, nil)
	})
	return err
}
