// Package holder keeps the ledger's floor, its newest entries and a survivor's seal on one machine's disk (rules 17 and 19).
package holder

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/api"
)

// Holder answers only with what is on its disk. If that is full the old floor stands, which still answers a ledger that asks.
type Holder struct {
	file  file
	id    string
	risen Revision

	mu   sync.Mutex
	kept place.Kept
	// synced is set once this process has written the file. What it read there may have been only in the page cache.
	synced bool
	// It has written every entry after first up to last, in the floor's epoch. Each operator sends them all.
	first, last fleet.Index
	heard       time.Time
	closed      bool
}

// Open reads a holder's file. With none, or one that is damaged or another owner's, the holder is blank.
func Open(path string, of fleet.ID, owner string) (*Holder, error) {
	h := &Holder{file: fileAt(path, string(of)+"/"+owner), heard: time.Now()}
	var err error
	h.kept, err = h.file.kept()
	if h.kept.ID == "" {
		h.kept.ID = rand.Text()
	}
	if !h.kept.Blank() {
		h.kept.Restarted = rand.Text()
	}
	h.id = h.kept.ID
	return h, err
}

// Close keeps a call that outlives the holder from writing to a file that another may have opened.
func (h *Holder) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
}

// ID is its Kept.ID, which never changes.
func (h *Holder) ID() string { return h.id }

// Hold implements api.HoldLedger.
func (h *Holder) Hold(ctx context.Context, req api.HoldRequest) (api.Holding, error) {
	h.risen.Await(ctx, req.Awaits)
	h.mu.Lock()
	defer h.mu.Unlock()
	if next := h.kept.Take(req.Offer); req.History.Shared(next.Floor) > 0 && req.History.Epoch() >= next.Sealed {
		if req.Quorum {
			h.heard = time.Now()
		}
		if err := h.save(next, req.Batches); err != nil {
			slog.Warn("can't save the ledger's floor", "err", err)
		}
	}
	h.risen.Set(h.kept.Floor.Revision)
	reply := api.Holding{Kept: h.kept, Last: h.last}
	reply.Note = nil
	return reply, nil
}

// Raise implements api.RaiseLedgerFloor. No takeover can happen while an operator makes that call, so it admits a blank holder.
func (h *Holder) Raise(ctx context.Context, history fleet.LedgerHistory) (fleet.LedgerFloor, error) {
	reply, err := h.Hold(ctx, api.HoldRequest{Offer: place.Offer{History: history, Admits: h.id}})
	return reply.Floor, err
}

// Inherit gives a blank holder the floor that release 9e8158b kept in a file of its own. That file is needed until this succeeds.
func (h *Holder) Inherit(floor fleet.LedgerFloor) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.kept.Blank() {
		h.kept.Floor = floor
	}
	return h.save(h.kept, nil)
}

// Claim implements api.ClaimLedger.
func (h *Holder) Claim(_ context.Context, req api.ClaimRequest) (reply api.Claimed, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if next, granted := h.kept.Seal(req.Seal); granted {
		if err := h.save(next, nil); err != nil {
			return reply, err
		}
		h.heard, reply.Granted = time.Now(), true
	}
	reply.Kept, reply.Quiet = h.kept, time.Since(h.heard)
	if req.From > 0 {
		reply.Batches = h.file.batches(req.From)
	}
	return reply, nil
}

func (h *Holder) save(next place.Kept, batches []place.Batch) error {
	if h.closed {
		return fs.ErrClosed
	}
	if next.Floor.Epoch() != h.kept.Floor.Epoch() {
		h.first, h.last = 0, 0
	}
	batches = slices.DeleteFunc(slices.Clone(batches), func(b place.Batch) bool { return b.After.Index >= h.first && b.Last.Index <= h.last })
	if h.synced && len(batches) == 0 && next.Floor == h.kept.Floor && next.Sealed == h.kept.Sealed && bytes.Equal(next.Note, h.kept.Note) {
		h.kept = next
		return nil
	}
	// Disks that are nearly full must not stop every decision. Other holders, or the operators, have the entries.
	if failed := h.file.append(batches, next); failed != nil {
		if err := h.file.shrink(next); err != nil {
			return errors.Join(failed, err)
		}
		batches, h.first, h.last = nil, 0, 0
	}
	h.kept, h.synced = next, true
	for _, b := range batches {
		if b.After.Index > h.last {
			h.first = b.After.Index
		}
		h.last = max(h.last, b.Last.Index)
	}
	return nil
}
