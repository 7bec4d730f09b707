package ledger

import (
	"cmp"
	"context"
	"maps"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/beat"
)

// heirsKey has the operators that may take the ledger over.
const heirsKey = "heirs"

// keepBeating checks the ledger against the floors four times a second. Its leader then tells the holders that it has a quorum.
func (c *confirmation) keepBeating(ctx context.Context) {
	for ok := true; ok; ok = beat.Next(ctx, beatEvery) {
		late := time.AfterFunc(beatEvery, func() { c.store.noteStoreActivity(ctx) })
		v, err := c.judge(ctx)
		late.Stop()
		if err != nil || c.recordStart(ctx, v) != nil || !leads(c.server) || len(c.operators) == 1 {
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

// nextHeirs returns the record that is to replace the view's.
func (c *confirmation) nextHeirs(v view) (next place.Heirs, changed bool) {
	held := c.store.held.reached()
	ids, complete := c.heirsNow(v, held)
	next = place.Heirs{IDs: ids, Store: v.heirs.Store}
	if c.store.surveyor.Backups != nil {
		works, fault := c.store.conditional()
		// The store begins blank, and is admitted on the others' word.
		next.Store = next.Store || works && complete && !c.store.held.thin.Load()
		if fault != nil && !v.View().KeepsTo(place.InWrites) { // the heirs may be needed to end that duty
			next = v.heirs.WithoutStore(ids, held)
		}
	}
	// Nothing is settled until two places have the change.
	able := len(v.places.Now) > 0 && c.store.Waits() == nil
	return next, able && (next.Store != v.heirs.Store || !maps.Equal(next.IDs, v.heirs.IDs))
}

// heirsNow names every operator or none.
// complete is set if all that have a replica answer.
func (c *confirmation) heirsNow(v view, held int64) (ids map[fleet.OperatorID]string, complete bool) {
	ids, complete = map[fleet.OperatorID]string{}, true
	all := c.holders.all()
	for _, holder := range c.operators {
		name, now := holder.Operator, all[holder]
		answers, seated := now.answers() && !now.Blank(), c.store.replica.seatOf(c.server, name).ID != 0
		switch was := v.heirs.IDs[name]; {
		case answers:
			ids[name] = v.heirs.Next(name, now.ID, held)
		case was == "" && (seated || now.silent.IsZero()):
			return map[fleet.OperatorID]string{}, false
		default: // one that has been away since a rebuild must not keep the others from taking over
			ids[name] = cmp.Or(was, place.NoDisk)
		}
		complete = complete && (answers || !seated)
	}
	return ids, complete
}
