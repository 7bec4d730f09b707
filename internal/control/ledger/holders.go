package ledger

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/durable"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// holderTimeout ends a call to a holder, so that it can be made again. Nothing goes on because of it.
const holderTimeout = time.Second

// holders is what one run has heard from those that hold the ledger's floor.
type holders struct {
	mu    sync.Mutex
	heard place.Floors
	// silent are those whose last call failed, and asking those that are being called.
	silent, asking map[place.Holder]bool
}

func (hs *holders) init() {
	hs.heard, hs.silent, hs.asking = place.Floors{}, map[place.Holder]bool{}, map[place.Holder]bool{}
}

// floors are the last replies, of those that have fallen silent since too.
func (hs *holders) floors() place.Floors {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return maps.Clone(hs.heard)
}

// answering are the last replies of those whose last call had one.
func (hs *holders) answering() place.Floors {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	floors := maps.Clone(hs.heard)
	maps.DeleteFunc(floors, func(holder place.Holder, _ fleet.LedgerFloor) bool { return hs.silent[holder] })
	return floors
}

// presumed supposes that each holder will take the floor, unless its last call failed. It permits nothing.
func (hs *holders) presumed(v view) place.Floors {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	floors := place.Floors{}
	for _, holder := range v.places.Holders() {
		if !hs.silent[holder] {
			floors[holder] = v.history.Floor()
		}
	}
	return floors
}

func (hs *holders) isAt(holder place.Holder, floor fleet.LedgerFloor) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.heard[holder] == floor && !hs.silent[holder]
}

// begin reports whether a call may be made. Each holder gets one at a time.
func (hs *holders) begin(holder place.Holder) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	busy := hs.asking[holder]
	hs.asking[holder] = true
	return !busy
}

// note takes the outcome of a call. One that did not take the floor that it was sent is of no more use than a silent one.
func (hs *holders) note(holder place.Holder, sent fleet.LedgerHistory, floor fleet.LedgerFloor, err error) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if err == nil {
		hs.heard[holder] = floor
	}
	hs.asking[holder], hs.silent[holder] = false, err != nil || floor.Revision < sent.Revision
}

// forgetAllBut keeps machines that were once wrong from adding up to two over the years.
func (hs *holders) forgetAllBut(kept map[place.Holder]bool) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	maps.DeleteFunc(hs.heard, func(holder place.Holder, _ fleet.LedgerFloor) bool { return !kept[holder] })
	maps.DeleteFunc(hs.silent, func(holder place.Holder, _ bool) bool { return !kept[holder] })
}

// call sends a holder the history in the background, unless it is being called already. A history with no start only
// asks for the floor. The store has a loop of its own.
func (c *confirmation) call(ctx context.Context, calls *sync.WaitGroup, p places, holder place.Holder, h fleet.LedgerHistory, then func()) {
	if holder == place.TheStore || !c.holders.begin(holder) {
		return
	}
	calls.Go(func() {
		call, cancel := context.WithTimeout(ctx, c.store.holderTimeout)
		defer cancel()
		var floor fleet.LedgerFloor
		var err error
		if r := c.store.replica; holder.Operator != "" {
			floor, err = raiseFloor.Call(call, r.client, r.peers[holder.Operator], h)
		} else {
			floor, err = api.RaiseLedgerFloor.Call(call, rpc.To(c.store.surveyor.Agents, string(holder.Machine)), p.Agents[holder.Machine], h)
		}
		c.holders.note(holder, h, floor, err)
		if ctx.Err() == nil {
			then()
		}
	})
}

// raiseFloor is api.RaiseLedgerFloor for an operator that stands in for a third zone.
var raiseFloor = rpc.New[fleet.LedgerHistory, fleet.LedgerFloor]("ledger/floor", pki.Operator)

// ownFloor is the floor that this operator holds. Its file is beside the replica's directory, so that it stays if only that is put back.
type ownFloor struct {
	mu   sync.Mutex
	path string
}

func (o *ownFloor) raise(_ context.Context, h fleet.LedgerHistory) (fleet.LedgerFloor, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	text, err := os.ReadFile(o.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fleet.LedgerFloor{}, err
	}
	was, _ := decodeFile[fleet.LedgerFloor]("floor", text) // one that is missing or damaged is zero, and vouches for nothing
	floor := was.Raise(h)
	if floor == was {
		return was, nil
	}
	if text, err = encodeFile(floor); err != nil {
		return was, err
	}
	return floor, durable.WriteFile(o.path, text, 0o600)
}
