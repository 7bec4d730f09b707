package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/place"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// claimant is one try to seal all places but one, and to fetch what they have (rule 19).
type claimant struct {
	*Store
	// freshest is the latest note that any holder has shown. It says whom to call.
	freshest note
	// replies are those of the last round, and sealed is the highest seal in any.
	replies place.Replies
	sealed  fleet.Epoch
	pieces  []mirror.Save
	// floorsUnread is set if the store may know of a rebuild, and so does not count.
	floorsUnread bool
}

var (
	errNoHeir  = errors.New("the ledger has no places yet, or has yet to hear that every operator is upgraded and has the disk that it has now")
	errGap     = errors.New("its disk lacks writes that the places no longer have, or can't undo some that a later generation left behind")
	errRebuilt = errors.New("the backup store says that a rebuild has replaced this ledger")
)

// question asks one holder. It fails unless the reply counts.
type question func(ctx context.Context, holder place.Holder, agent string) (api.Claimed, error)

var errRefused = errors.New("the holder is another's")

// survey seals nothing. It counts the holders that have heard of no quorum for as long as is asked of each.
func (c *claimant) survey(ctx context.Context, quietFor func(api.Claimed) time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return c.round(ctx, func(ctx context.Context, holder place.Holder, agent string) (api.Claimed, error) {
		reply, err := c.call(ctx, holder, agent, api.ClaimRequest{}, false)
		if err == nil && reply.Quiet < quietFor(reply) && holder != c.ownHolder() && pause(ctx, quietFor(reply)-reply.Quiet) {
			reply, err = c.call(ctx, holder, agent, api.ClaimRequest{}, false)
			if err == nil && reply.Quiet < quietFor(reply) {
				err = errRefused
			}
		}
		return reply, errors.Join(err, ctx.Err())
	})
}

// checkNotRebuilt reads the store's floors, as a start does. A rebuilt ledger writes those at once, and may leave the chains as they were.
func (c *claimant) checkNotRebuilt(ctx context.Context) error {
	if c.chains.store == nil {
		return nil
	}
	limit := c.storeTimeout
	_, counted := c.replies[place.TheStore]
	if counted {
		limit = max(limit, callTimeout)
	}
	brief, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var stored storedFloors
	err := stored.read(brief, c.chains.store, c.chains.fleet)
	found, _ := stored.floors()
	if slices.ContainsFunc(found, func(f fleet.LedgerFloor) bool { return f.RebuiltSince(c.freshest.History.Revision) }) {
		return errRebuilt
	}
	if c.floorsUnread = err != nil; c.floorsUnread && counted {
		return c.survey(ctx, func(api.Claimed) time.Duration { return 0 })
	}
	return nil
}

// seal has the places refuse all earlier epochs. It ends with the freshest note of those that do.
func (c *claimant) seal(ctx context.Context, epoch fleet.Epoch) error {
	err := c.round(ctx, func(ctx context.Context, holder place.Holder, agent string) (api.Claimed, error) {
		reply, err := c.call(ctx, holder, agent, api.ClaimRequest{Seal: epoch}, false)
		if err == nil && !reply.Granted {
			err = errRefused
		}
		return reply, err
	})
	if err != nil {
		return err
	}
	granted := c.replies
	return c.round(ctx, func(ctx context.Context, holder place.Holder, agent string) (api.Claimed, error) {
		reply, err := c.call(ctx, holder, agent, api.ClaimRequest{}, true)
		if err == nil && len(place.Confirmed(granted, place.Replies{holder: reply.Kept})) == 0 {
			err = errRefused
		}
		return reply, err
	})
}

// round asks this operator's holder, and each that the freshest note names. It returns as soon as the replies are enough.
func (c *claimant) round(ctx context.Context, ask question) error {
	type outcome struct {
		holder place.Holder
		reply  api.Claimed
		err    error
	}
	outcomes, ended, asked := make(chan outcome), make(chan struct{}), map[place.Holder]bool{}
	defer close(ended)
	notes := map[string]note{}
	judged := place.Claim{Self: c.replica.self, Replies: place.Replies{}, Read: func(packed []byte) (place.View, bool) {
		n, sound := notes[string(packed)]
		return n.view().View(), sound
	}}
	for answered := 0; judged.Judge() != nil; answered++ {
		for _, holder := range append(c.freshest.Places.Holders(), c.ownHolder()) {
			if agent := c.freshest.Places.Agents[holder.Machine]; !asked[holder] {
				asked[holder] = true
				go func() {
					reply, err := ask(ctx, holder, agent)
					select {
					case outcomes <- outcome{holder, reply, err}:
					case <-ended:
					}
				}()
			}
		}
		if answered == len(asked) {
			return explain(*judged.Judge())
		}
		o := <-outcomes
		plausible := c.hear(o.reply, notes)
		if o.err == nil && plausible && (o.holder != place.TheStore || !c.floorsUnread) {
			judged.Replies[o.holder] = o.reply.Kept
		}
	}
	holder, _ := judged.Freshest()
	c.replies, c.freshest = judged.Replies, notes[string(judged.Replies[holder].Note)]
	return nil
}

func explain(obstacle place.Obstacle) error {
	if obstacle.NoHeir {
		return errNoHeir
	} else if len(obstacle.Unread) == 1 {
		return fmt.Errorf("it needs %s, which is out of its reach or hears from a ledger that runs", obstacle.Unread[0])
	}
	return fmt.Errorf("it needs all but one of these places, which are out of its reach or hear from a ledger that runs: %s", joinNames(obstacle.Unread))
}

// hear notes a reply, unless its seal is one that no operator can have asked for. To outbid that would use up the generations.
func (c *claimant) hear(reply api.Claimed, notes map[string]note) (plausible bool) {
	if !isPlausible(reply.Sealed) {
		return false
	}
	c.sealed = max(c.sealed, reply.Sealed)
	if n, sound := c.packer.readNote(reply.Note); sound {
		notes[string(reply.Note)] = n
		if n.History.Floor().Compare(c.freshest.History.Floor()) > 0 {
			c.freshest = n
		}
	}
	return true
}

func isPlausible(seal fleet.Epoch) bool {
	return fleet.Generation(seal) < generationAfter(0, time.Now().AddDate(100, 0, 0), 0)
}

func (c *claimant) call(ctx context.Context, holder place.Holder, agent string, req api.ClaimRequest, check bool) (api.Claimed, error) {
	limit := c.holderTimeout
	if holder == place.TheStore || req.From > 0 {
		limit = callTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	switch {
	case holder == c.ownHolder():
		return c.own.Claim(ctx, req)
	case holder != place.TheStore:
		client, address := c.route(holder, agent)
		return api.ClaimLedger.Call(ctx, client, address, req)
	case c.chains.store == nil:
		return api.Claimed{}, errors.New("this operator has no backup store")
	}
	return c.chains.claim(ctx, req, check)
}

// topUp is how a disk reaches the freshest note.
type topUp struct {
	mirror.Save
	// from is set if the disk must first go back, since it has committed entries that a takeover left behind.
	from    *etcddir.Point
	reaches fleet.Revision
}

func (c *claimant) topUp(ctx context.Context, disk fleet.Disk) (topUp, error) {
	tail, err := c.tail(ctx, disk)
	if err == nil {
		return topUp{Save: tail}, nil
	}
	settled, unread := c.replica.dir.readSettled()
	if unread != nil || !disk.Log.Has(settled.Applied) || c.freshest.Last.Term.Generation() <= settled.Applied.Term.Generation() {
		return topUp{}, err
	}
	disk.Commit = fleet.Position{}
	tail, err = c.tail(ctx, disk)
	if tail.After.Index < settled.Applied.Index { // the successor has the point's revision, so the entries between wrote nothing
		settled.Applied = tail.After
	}
	return topUp{tail, &settled, fleet.Revision(c.freshest.History.Revision)}, err
}

// tail returns the entries that a disk lacks of the freshest note's. It asks one holder after another, the freshest first and the store last.
func (c *claimant) tail(ctx context.Context, disk fleet.Disk) (mirror.Save, error) {
	left := slices.SortedFunc(maps.Keys(without(maps.Clone(c.replies), place.TheStore)), func(a, b place.Holder) int {
		return c.replies[b].Floor.Compare(c.replies[a].Floor)
	})
	if _, counted := c.replies[place.TheStore]; counted {
		left = append(left, place.TheStore)
	}
	for ; ; left = left[1:] {
		if tail, joined := place.Join(disk, c.freshest.Last, c.pieces); joined {
			return tail, nil
		} else if len(left) == 0 {
			return tail, errGap
		}
		reply, _ := c.call(ctx, left[0], c.freshest.Places.Agents[left[0].Machine], api.ClaimRequest{From: disk.Commit.Index + 1}, false) // the next may have them
		for _, b := range reply.Batches {
			c.pieces = append(c.pieces, c.packer.readBatch(b)...)
		}
	}
}
