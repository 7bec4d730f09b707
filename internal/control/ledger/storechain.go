package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/longlock"
)

// The backup store is a holder too (rule 19). It runs no code, and can only refuse to create an object twice. So each
// operator writes a chain of numbered objects, and a survivor seals a chain by creating the next one itself.

const (
	chainPrefix = "ledger-"
	// A chain keeps its last linksKept objects, and the last so many that have entries, since reads and beats make most.
	// That is how far behind the store a survivor may be.
	linksKept   = 128
	linksAtOnce = 32
	// storeID stands for the store's Kept.ID.
	storeID = "store"
)

// link is one object of a chain.
type link struct {
	Kept    place.Kept    `json:"kept"`
	Batches []place.Batch `json:"batches,omitzero"`
	// Beats counts the chain's offers from a ledger with a quorum.
	Beats uint64 `json:"beats,omitzero"`
	// Write is random, so that a writer knows its own.
	Write string `json:"write"`

	chain  string
	number uint64
}

func linkName(chain string, number uint64) string {
	return fmt.Sprintf("%s%s-%012d", chainPrefix, chain, number)
}

// chains is one operator's dealings with them.
type chains struct {
	store *backup.Store
	fleet fleet.ID
	// own names its chain. It is the ID of its holder, so an operator that replaces it has another.
	own string

	writing longlock.Mutex
	// head is the end of its own chain, if that is known.
	head *link
	// filled has the numbers of the last links that it wrote with entries.
	filled []uint64

	mu sync.Mutex
	// activity sums up the beats and seals that were last read, and since is when it was first so.
	activity uint64
	since    time.Time
}

// list returns the numbers in each chain, in order.
func (cs *chains) list(ctx context.Context) (map[string][]uint64, error) {
	names, err := cs.store.OnceNames(ctx, cs.fleet, chainPrefix)
	all := map[string][]uint64{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		chain, digits, _ := strings.Cut(strings.TrimPrefix(name, chainPrefix), "-")
		if number, _ := strconv.ParseUint(digits, 10, 64); linkName(chain, number) == name {
			all[chain] = append(all[chain], number)
		}
	}
	return all, err
}

var errNoLink = errors.New("an object of the ledger has gone from the backup store")

func (cs *chains) read(ctx context.Context, chain string, number uint64) (link, error) {
	text, err := cs.store.ReadOnce(ctx, cs.fleet, linkName(chain, number))
	if err != nil {
		return link{}, err
	}
	return decodeLink(chain, number, text)
}

func decodeLink(chain string, number uint64, text []byte) (link, error) {
	if text == nil {
		return link{}, errNoLink
	}
	l, err := decodeFile[link](linkName(chain, number), text)
	l.chain, l.number = chain, number
	return l, err
}

// extend creates the link after one, and returns whichever link is then there.
func (cs *chains) extend(ctx context.Context, after link, next link) (_ link, won bool, _ error) {
	next.Write = rand.Text()
	text, err := encodeFile(next)
	if err == nil {
		text, err = cs.store.CreateOnce(ctx, cs.fleet, linkName(after.chain, after.number+1), text)
	}
	if err != nil {
		return link{}, false, err
	}
	stands, err := decodeLink(after.chain, after.number+1, text)
	return stands, err == nil && stands.Write == next.Write, err
}

// heads returns the end of each chain, after then has had it.
func (cs *chains) heads(ctx context.Context, then func(link) (link, error)) ([]link, error) {
	all, err := cs.list(ctx)
	if err != nil {
		return nil, err
	}
	heads := make([]link, 0, len(all))
	var reads errgroup.Group
	for chain, numbers := range all {
		heads = append(heads, link{})
		head := &heads[len(heads)-1]
		reads.Go(func() (err error) {
			*head, err = cs.read(ctx, chain, numbers[len(numbers)-1])
			if err == nil && then != nil {
				*head, err = then(*head)
			}
			return err
		})
	}
	return heads, reads.Wait()
}

// merged is the store as one holder. It is blank only if every chain is, since a store that is emptied loses them all.
func merged(heads []link) place.Kept {
	k := place.Kept{ID: storeID}
	for _, head := range heads {
		if head.Kept.Floor.Compare(k.Floor) > 0 {
			k.Floor, k.Note = head.Kept.Floor, head.Kept.Note
		}
		k.Sealed = max(k.Sealed, head.Kept.Sealed)
	}
	return k
}

// findHead begins this operator's chain if need be. It reads the others only afterwards. So a survivor either
// finds the chain when it checks its seals, or has sealed the others by then.
func (cs *chains) findHead(ctx context.Context) (link, error) {
	all, err := cs.list(ctx)
	if err != nil {
		return link{}, err
	}
	head := link{chain: cs.own}
	if numbers := all[cs.own]; len(numbers) > 0 {
		for _, number := range numbers[:max(0, len(numbers)-linksKept)] {
			cs.retire(ctx, number)
		}
		head, err = cs.read(ctx, cs.own, numbers[len(numbers)-1])
	}
	if head.number == 0 && err == nil || fleet.ReasonOf(err) == fleet.Damaged {
		head, _, err = cs.extend(ctx, head, link{})
	}
	if err != nil || !head.Kept.Blank() {
		return head, err
	}
	heads, err := cs.heads(ctx, nil)
	head.Kept = merged(heads)
	return head, err
}

// retire deletes an old link, unless it is kept for its entries.
func (cs *chains) retire(ctx context.Context, number uint64) {
	if !slices.Contains(cs.filled, number) {
		_ = cs.store.DeleteOnce(ctx, cs.fleet, linkName(cs.own, number)) // findHead tries again
	}
}

// age notes the link that follows a head, and returns the numbers of those that it makes old.
func (cs *chains) age(head, next link) (old []uint64) {
	if head.number > linksKept {
		old = append(old, head.number-linksKept)
	}
	if len(next.Batches) > 0 && !slices.Contains(cs.filled, head.number+1) {
		cs.filled = append(cs.filled, head.number+1)
	}
	if len(cs.filled) > linksKept {
		if cs.filled[0]+linksKept < head.number {
			old = append(old, cs.filled[0])
		}
		cs.filled = cs.filled[1:]
	}
	return old
}

// hold is api.HoldLedger for the store.
func (cs *chains) hold(ctx context.Context, req api.HoldRequest) (api.Holding, error) {
	cs.writing.Lock()
	defer cs.writing.Unlock()
	if cs.head == nil {
		head, err := cs.findHead(ctx)
		if err != nil {
			return api.Holding{}, err
		}
		cs.head = &head
	}
	head := *cs.head
	cs.head = nil
	next := link{Kept: head.Kept.Take(req.Offer), Batches: req.Batches, Beats: head.Beats}
	if next.Kept.Blank() || next.Kept.Sealed > req.History.Epoch() {
		return api.Holding{Kept: next.Kept}, nil
	}
	if req.Quorum {
		next.Beats++
	}
	var beside errgroup.Group
	beside.Go(func() error { // a store that was emptied would take the link, and has lost its seals
		_, err := cs.read(ctx, cs.own, head.number)
		return err
	})
	for _, number := range cs.age(head, next) {
		beside.Go(func() error { cs.retire(ctx, number); return nil })
	}
	next, won, err := cs.extend(ctx, head, next)
	if err := errors.Join(err, beside.Wait()); err != nil {
		return api.Holding{}, err
	} else if !won {
		return api.Holding{}, errChainMoved
	}
	cs.head = &next
	return api.Holding{Kept: next.Kept}, nil
}

var errChainMoved = errors.New("another write has reached the ledger's objects in the backup store")

// claim is api.ClaimLedger for the store. One that is sealed only in part has the lowest of its seals, if check is set.
func (cs *chains) claim(ctx context.Context, req api.ClaimRequest, check bool) (reply api.Claimed, _ error) {
	heads, err := cs.heads(ctx, func(head link) (link, error) { return cs.seal(ctx, head, req.Seal) })
	if err != nil {
		return reply, err
	}
	reply.Kept, reply.Granted = merged(heads), req.Seal > 0
	activity := uint64(reply.Sealed)
	for _, head := range heads {
		activity += head.Beats
		if check {
			reply.Sealed = min(reply.Sealed, head.Kept.Sealed)
		}
	}
	reply.Quiet = cs.quiet(activity)
	if req.From > 0 {
		reply.Batches, err = cs.batches(ctx, req.From)
	}
	return reply, err
}

// seal fails unless this call ends the chain for all earlier epochs.
func (cs *chains) seal(ctx context.Context, head link, epoch fleet.Epoch) (_ link, err error) {
	for won := epoch == 0; !won && err == nil; {
		sealed, granted := head.Kept.Seal(epoch)
		if !granted {
			return head, errChainMoved
		}
		head, won, err = cs.extend(ctx, head, link{Kept: sealed, Beats: head.Beats})
	}
	return head, err
}

// quiet is how long this operator has seen the store unchanged.
func (cs *chains) quiet(activity uint64) time.Duration {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.since.IsZero() || activity != cs.activity {
		cs.activity, cs.since = activity, time.Now()
	}
	return time.Since(cs.since)
}

func (cs *chains) batches(ctx context.Context, from fleet.Index) (found []place.Batch, _ error) {
	all, err := cs.list(ctx)
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(linksAtOnce)
	for chain, numbers := range all {
		for _, number := range numbers {
			reads.Go(func() error {
				l, _ := cs.read(ctx, chain, number) // another chain may have its entries
				mu.Lock()
				defer mu.Unlock()
				found = append(found, slices.DeleteFunc(l.Batches, func(b place.Batch) bool { return b.Last.Index < from })...)
				return nil
			})
		}
	}
	_ = reads.Wait() // none fails
	return found, err
}
