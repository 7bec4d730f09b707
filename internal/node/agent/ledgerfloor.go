package agent

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
)

// ledgerFloor is how far this machine has seen the ledger come (rule 17).
type ledgerFloor struct {
	stateFile[fleet.LedgerFloor]
	// firstAsked is guarded by mu.
	firstAsked time.Time
}

// raise answers even if the disk is full: the floor still counts for as long as this agent lives.
func (f *ledgerFloor) raise(_ context.Context, h fleet.LedgerHistory) (fleet.LedgerFloor, error) {
	f.mu.Lock()
	if f.firstAsked.IsZero() {
		f.firstAsked = time.Now()
	}
	// With no floor it would vouch for any ledger, so those that still have one get their say first.
	if f.lost && time.Since(f.firstAsked) < fleet.ZonesPatience {
		f.mu.Unlock()
		return fleet.LedgerFloor{}, fleet.Refuse(fleet.Unchecked, "%s was damaged", f.path)
	}
	floor := f.value.Raise(h)
	f.value, f.dirty = floor, f.dirty || floor != f.value
	f.mu.Unlock()
	if err := f.save(); err != nil {
		slog.Warn("can't save the ledger's floor", "err", err)
	} else {
		f.getOver()
	}
	return floor, nil
}
