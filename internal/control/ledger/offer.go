package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"slices"
	"sort"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/place"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/wire/longlock"
	"requorum/internal/wire/saves"
)

const (
	// firstEntries are how many from before its start a replica offers. The last run may not have passed them on.
	firstEntries = 128
	// offeredBytes bounds the batches that wait for a holder which is away.
	offeredBytes = 2 << 20
)

// offer is what holders are given of the ledger at one revision. It is never changed.
type offer struct {
	view
	note []byte
	// batches lead to last, which is at or after the revision's entry.
	batches []place.Batch
	last    fleet.Position
}

// after returns the batches that have a later entry.
func (o *offer) after(index fleet.Index) []place.Batch {
	return o.batches[sort.Search(len(o.batches), func(i int) bool { return o.batches[i].Last.Index > index }):]
}

// note is what a holder keeps of an offer, so that a survivor needs no ledger to find the others.
type note struct {
	History fleet.LedgerHistory `json:"history"`
	Places  places              `json:"places"`
	Heirs   place.Heirs         `json:"heirs"`
	Anchor  place.Anchor        `json:"anchor,omitzero"`
	Last    fleet.Position      `json:"last"`
}

func (n note) view() view {
	return view{history: n.History, places: n.Places, heirs: n.Heirs, anchor: n.Anchor}
}

func (p packer) readNote(packed []byte) (n note, sound bool) {
	err := json.NewDecoder(p.unpack(packed)).Decode(&n)
	return n, err == nil
}

// readBatch returns as much as is sound.
func (p packer) readBatch(b place.Batch) (pieces []mirror.Save) {
	for piece, err := range saves.ReadTail(p.unpack(b.Data), b.After, b.Last) {
		if err == nil {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// offers has one run's latest. Each entry is packed once, for all holders.
type offers struct {
	mu     longlock.Mutex
	latest offer
	bytes  int
}

// offer returns the ledger as this replica has applied it. That is committed, so it needs no quorum.
func (c *confirmation) offer(ctx context.Context) (*offer, error) {
	all := &c.offers
	all.mu.Lock()
	defer all.mu.Unlock()
	o := all.latest
	if o.history.Revision == c.server.KV().Rev() {
		return &o, nil
	}
	var err error
	if o.view, err = c.readView(ctx, true); err != nil {
		return nil, err
	}
	if o.last, err = lastApplied(ctx, c.server); err != nil {
		return nil, err
	}
	text, err := json.Marshal(note{o.history, o.places, o.heirs, o.anchor, o.last})
	if err != nil {
		return nil, err
	}
	o.note = c.store.packer.pack(text)
	if len(c.store.replica.peers) > 1 {
		all.add(&o, c.pack(all.latest.last.Index, o.last))
	}
	all.latest = o
	return &o, nil
}

func (all *offers) add(o *offer, b place.Batch) {
	if b.Data == nil {
		return
	}
	o.batches, all.bytes = append(o.batches, b), all.bytes+len(b.Data)
	for len(o.batches) > 1 && all.bytes > offeredBytes {
		o.batches, all.bytes = o.batches[1:], all.bytes-len(o.batches[0].Data)
	}
}

// pack leaves out what Raft no longer has in memory, as after a snapshot. Another replica has offered that.
func (c *confirmation) pack(after fleet.Index, last fleet.Position) place.Batch {
	log := etcdhooks.MemoryLog(c.server)
	if after == 0 {
		after = last.Index - min(last.Index, firstEntries)
	}
	first, _ := log.FirstIndex() // it never fails
	from := max(uint64(after), first-1)
	term, err := log.Term(from)
	if err != nil || from >= uint64(last.Index) {
		return place.Batch{}
	}
	found, err := log.Entries(from+1, uint64(last.Index)+1, math.MaxUint64)
	if err != nil {
		return place.Batch{}
	}
	entries := make([]mirror.Entry, len(found))
	for i, e := range found {
		entries[i] = mirror.Entry{Term: fleet.Term(e.GetTerm()), Kind: uint8(e.GetType()), Data: e.GetData()}
	}
	b := place.Batch{After: fleet.Position{Term: fleet.Term(term), Index: fleet.Index(from)}, Last: last}
	var plain bytes.Buffer
	_ = saves.WriteTail(&plain, b.After, entries) // a buffer takes everything
	b.Data = slices.Clip(c.store.packer.pack(plain.Bytes()))
	return b
}

// lastApplied returns the last entry that is applied, once Raft's memory has it. etcd applies an entry and notes
// it there at the same time, and sets an entry's index before its term.
func lastApplied(ctx context.Context, server *etcdserver.EtcdServer) (fleet.Position, error) {
	log, applied := etcdhooks.MemoryLog(server), etcdhooks.ConsistentIndex(server)
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for ok := true; ok; ok = pause(ctx, 100*time.Microsecond) {
		done := applied.ConsistentIndex()
		index, term := applied.ConsistentApplyingIndex()
		first, _ := log.FirstIndex() // it never fails
		at := max(done, first-1)
		if logged, err := log.Term(at); err == nil && (at < first || index == done && logged == term) {
			return fleet.Position{Term: fleet.Term(logged), Index: fleet.Index(at)}, nil
		}
	}
	return fleet.Position{}, ctx.Err()
}
