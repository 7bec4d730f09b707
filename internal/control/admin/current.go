package admin

import (
	"context"
	"slices"
	"time"
)

// workingEvery is how often a status that waits for the ledger asks whether this operator still works.
const workingEvery = time.Second

// catchUp brings this replica up to the ledger. A status is needed most when the ledger is down, so this gives up
// once the operator has stopped working, which the status then shows.
func (d Deps) catchUp(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = d.Store.Sync(ctx) // the status says if the ledger is down
	}()
	for {
		select {
		case <-ended:
			return
		case <-time.After(workingEvery):
			if view := d.Inspector.Overview(); !slices.Contains(view.Operators, view.Operator) {
				return
			}
		}
	}
}
