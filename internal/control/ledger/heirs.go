package ledger

import (
	"context"
	"maps"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/beat"
)

// heirsKey is one that release 9e8158b does not read.
const heirsKey = "heirs"

// keepBeating checks the ledger against the floors four times a second. Its leader then tells the holders that it has a quorum.
func (c *confirmation) keepBeating(ctx context.Context) {
	for ok := true; ok; ok = beat.Next(ctx, beatEvery) {
		late := time.AfterFunc(beatEvery, func() { c.store.noteStoreActivity(ctx) })
		v, err := c.judge(ctx)
		late.Stop()
		if err != nil || c.recordStart(ctx, v.history) != nil || !leads(c.server) || len(c.operators) == 1 {
			continue
		}
		// A ledger that can answer nothing must not keep an operator that could from taking over.
		if wait := c.store.Waits(); len(v.heirs.IDs) > 0 && (wait == nil || !wait.Stopped) {
			c.beats.Add(1)
			_, _, _ = c.store.held.want(c.server, progress{stands: c.store.held.draw()}) // which reaches the store, if the ledger rests on it
		}
		if next, changed := c.nextHeirs(v); changed {
			_, _ = c.swap(ctx, heirsKey, Version(v.heirs.Since), next) // the next beat tries again
		}
	}
}

// nextHeirs names every operator or none. One of release 9e8158b shows what is not settled, so nobody may take over while it runs.
func (c *confirmation) nextHeirs(v view) (next place.Heirs, changed bool) {
	all, answering := c.holders.all(), 0
	next = place.Heirs{IDs: map[fleet.OperatorID]string{}, Store: v.heirs.Store}
	for _, holder := range c.operators {
		switch now, was := all[holder], v.heirs.IDs[holder.Operator]; {
		case now.answers() && !now.Blank():
			next.IDs[holder.Operator] = now.ID
			answering++
		case !now.older && was != "":
			next.IDs[holder.Operator] = was
		}
	}
	if len(next.IDs) < len(c.operators) {
		clear(next.IDs)
	}
	// The store begins blank, and is admitted on the operators' word.
	if store := c.store.surveyor.Backups; store != nil && !next.Store && answering == len(c.operators) && !c.store.held.thin.Load() {
		next.Store, _ = store.Conditional()
	}
	// Nothing is settled until two places have the change.
	able := len(v.places.Now) > 0 && c.store.Waits() == nil
	return next, able && (next.Store != v.heirs.Store || !maps.Equal(next.IDs, v.heirs.IDs))
}
