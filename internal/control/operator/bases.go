package operator

import (
	"context"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

// baseWant says that the store may have no snapshot from which a cluster's log goes on, so that only its volumes
// have its database. The zero value wants nothing.
type baseWant struct {
	// opened is the generation to look for it in.
	opened fleet.Generation
	// began, if set, is a generation whose source changed its database outside the log. No earlier snapshot will do.
	began fleet.Generation
}

// after adds what a newly opened generation wants.
func (w baseWant) after(c fleet.Cluster) baseWant {
	switch o := c.Origin; {
	case beganFromSnapshot(o): // which stands in
		return baseWant{}
	case o.FromArchive() || o.Kind() == fleet.NewHistory:
		return baseWant{c.Opened, c.Opened}
	case max(c.History, c.LeapPast) != 0 || w.opened != 0: // a later recovery, or a rebuild of the ledger, may hide such a generation
		return baseWant{c.Opened, w.began}
	}
	return baseWant{}
}

func beganFromSnapshot(o fleet.Origin) bool { return o.Backup != nil && !o.FromArchive() }

// metBy judges a cluster's newest backup, which may be nil.
func (w baseWant) metBy(newest *fleet.Backup, c fleet.Cluster) bool {
	if newest == nil {
		return false
	}
	g := newest.Applied.Term.Generation()
	// A rebuild of the ledger may have forgotten how the generations that it found began.
	forgotten := g < c.Opened && slices.ContainsFunc(c.Skipped, func(gap fleet.Gap) bool { return g < gap.After })
	return g >= w.began && !forgotten && !evidence.Superseded(*newest, c.Opened, c.History)
}

// takeBase backs a cluster up, unless the store has what it wants.
func (o *Operator) takeBase(ctx context.Context, c fleet.Cluster, want baseWant) error {
	newest, err := within(ctx, tidyTimeout, func(ctx context.Context) (*fleet.Backup, error) {
		return o.backups.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	})
	if err == nil && want.metBy(newest, c) { // a record that can't be read is no reason to take none
		return nil
	}
	request := o.Backups.request(c)
	request.Routine = err == nil && want.began == 0 && !o.hints.survey(c).archiveGap // the archive may lead here after all
	_, err = o.backUp(ctx, c, request)
	return err
}
