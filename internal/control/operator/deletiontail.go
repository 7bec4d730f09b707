package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
)

// A blocked cluster has no last backup, and its deletion destroys every copy. So that goes ahead only once
// each copy has been read or is gone, and the store can restore the last entry that any of them has.
// The exception is a partial deletion, which needs only what is known to be committed.

// archiveAll comes just before such a deletion. It returns the deletion's limits, if that must leave some copies.
func (o *Operator) archiveAll(ctx context.Context, c fleet.Cluster) (*fleet.PartialDeletion, error) {
	if c.MayBeDeletedBefore() {
		notes, err := o.backups.DeletionNotes(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
		if err != nil || notes.Gone { // an earlier deletion has ended the store's history
			return nil, err
		}
	}
	look, err := o.assessHere(ctx, c.Spec.Name)
	if err != nil {
		return nil, err
	}
	look.Record.ConfirmedStopped = c.ConfirmedStopped
	return plan.LimitDeletion(look), o.archiveHeld(ctx, look)
}

// archiveHeld stores what is known to be committed even if it then fails, since a person may give up the rest.
func (o *Operator) archiveHeld(ctx context.Context, look message.Assessment) error {
	c := look.Record
	of, wanted := wantedTail(c, time.Now())
	ownHistory := wanted && of.plan != ""
	committed := look.Committed
	if ownHistory && !of.looks {
		committed = guaranteeOf(*c.Blocked)
	}
	if ownHistory && !o.hints.survey(c).ArchiveOff {
		if err := o.archiveTail(ctx, c, committed, time.Now()); err != nil {
			return err
		}
	}
	last := look.Held.Last
	switch {
	case look.Block == nil:
		return errors.New("it is being recovered, and can be backed up once it has opened")
	case plan.LimitDeletion(look) != nil:
		if last.Index != 0 && committed.Commit.Index != 0 {
			last = committed.Commit
		}
	case len(look.Held.Unknown) > 0:
		return fmt.Errorf("%v can't be read, and may have later ones", look.Held.Unknown)
	case c.Hold != nil && c.Hold.Kind() != fleet.HeldLost: // under any other hold, the record may not list every copy
		return errors.New("its state is not proved")
	}
	if last.Index == 0 {
		return nil
	} else if !ownHistory {
		return errors.New("its copies are not known to go on from what the store has")
	}
	return o.expectRestorable(ctx, c, last)
}

func (o *Operator) expectRestorable(ctx context.Context, c fleet.Cluster, last fleet.Position) error {
	stored, err := o.furthest(ctx, c)
	switch {
	case err != nil:
		return err
	case stored == nil || stored.Last.Compare(last) < 0:
		return fmt.Errorf("a copy has entries up to %v, which may have been acknowledged, and the store can't restore that far", last)
	case !o.backups.NeverDoubted(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}):
		return errors.New("the store may have another history of it")
	}
	return o.backups.MayWrite(ctx) // another installation's store has that one's history
}
