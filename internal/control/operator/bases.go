package operator

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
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
	return o.noteBased(ctx, c)
}

// storeLastWrites lets a deletion go on, once the store has all of a sealed volume's log.
func (o *Operator) storeLastWrites(ctx context.Context, c fleet.Cluster, agent string, from fleet.Identity) error {
	if c.MayBeDeletedBefore() {
		notes, err := o.backups.DeletionNotes(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
		if err != nil {
			return err
		} else if notes.Gone { // an earlier deletion has ended the store's history
			return o.noteLastWritesStored(ctx, c)
		} else if err := o.expectGoesOn(ctx, c, agent, from.Volume); err != nil {
			return err
		}
	}
	if _, err := api.StoreSealed.Call(ctx, o.Agents, agent, api.StoreSealedRequest{Identity: from, At: time.Now()}); err != nil {
		return err
	}
	o.tellLastWrites(ctx, c)
	return o.noteLastWritesStored(ctx, c)
}

// tellLastWrites spares a deletion that is repeated after a rebuild from looking for volumes that this one has destroyed.
// A failure holds nothing up, since the store may be full.
func (o *Operator) tellLastWrites(ctx context.Context, c fleet.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if err := o.backups.NoteLastWrites(ctx, o.store.CopyOf(ledger.Record{Cluster: c})); err != nil {
		slog.Warn("the backup store took no note that it has a deleted cluster's last writes", "cluster", c.Spec.Name, "error", err)
	}
}

func (o *Operator) noteLastWritesStored(ctx context.Context, c fleet.Cluster) error {
	return o.report(ctx, c.Spec.Name, plan.LastWritesStored{UID: c.UID})
}

// expectGoesOn fails unless a volume's log is shown to go on from the store's last entry, if there is one.
func (o *Operator) expectGoesOn(ctx context.Context, c fleet.Cluster, agent string, v fleet.VolumeID) error {
	end, err := o.backups.End(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	if err != nil || end.Index == 0 {
		return err
	}
	req := api.CompareLogRequest{VolumeRef: message.VolumeRef{UID: c.UID, Volume: v}, End: end, Committed: end}
	_, err = api.CompareLog.Call(ctx, o.Agents, agent, req)
	return err
}

// noteBased strikes off the snapshot that a record wanted, unless it has since come to want another.
func (o *Operator) noteBased(ctx context.Context, c fleet.Cluster) error {
	return o.report(ctx, c.Spec.Name, plan.BaseStored{UID: c.UID, Baseless: c.Baseless})
}

// expectStored fails unless the operators' own store has a snapshot that a machine says it has stored.
func (o *Operator) expectStored(ctx context.Context, c fleet.Cluster, by fleet.MachineID, taken fleet.Backup) error {
	has, err := o.backups.StillHas(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, backup.Chain{Base: taken})
	if err == nil && !has {
		return fmt.Errorf("%s stored %s, and the operators' backup store lacks it: give that machine the same URL as theirs", by, taken.Key)
	}
	return err
}
