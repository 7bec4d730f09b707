package agent

import (
	"context"
	"log/slog"

	"requorum/internal/core/fleet"
)

// ledgerFloor is how far this machine has seen the ledger come (rule 17). With its file lost it has the
// zero floor, which vouches for no ledger, until one that is confirmed raises it.
type ledgerFloor struct {
	stateFile[fleet.LedgerFloor]
	// saved is a floor that the disk is known to have, or nil before the first call. It is guarded by mu.
	saved *fleet.LedgerFloor
}

// raise answers only with a floor that is on the disk. If that is full the old one stands, which still answers a ledger that asks.
func (f *ledgerFloor) raise(_ context.Context, h fleet.LedgerHistory) (fleet.LedgerFloor, error) {
	f.mu.Lock()
	if f.saved == nil {
		f.saved = new(f.value)
	}
	floor := f.value.Raise(h)
	f.value, f.dirty = floor, f.dirty || floor != f.value
	f.mu.Unlock()
	err := f.save()
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		slog.Warn("can't save the ledger's floor", "err", err)
		return *f.saved, nil
	}
	f.getOver()
	if floor.Revision > f.saved.Revision || floor.Fleet != f.saved.Fleet {
		f.saved = &floor
	}
	return floor, nil
}
