package ledger

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/api"
)

// Every replica must hear from the holders for itself, but a holder needs each entry only once. In a zone's recovery the
// entries are megabytes, so a replica first asks a holder what it has, if sending them is likely to be wasted:
//
//   - A replica that follows lets the holder answer once the leader's offer has come.
//   - A holder that is down or silent gets no entries until it answers.
//
// Such a question offers nothing. So a holder's floor still rises only together with the entries that lead to it.

const (
	// Entries of fewer than worthSparing bytes are just sent. They cost less than a second call might.
	worthSparing = 8 << 10
	// feedFor is how long a follower sends the entries itself to a holder that the leader has left waiting.
	feedFor = time.Second
)

// holdSparingly is hold, and also returns the last entry that the holder need not be sent again if it has taken the floor.
func (c *confirmation) holdSparingly(ctx context.Context, holder place.Holder, agent string, o *offer, req api.HoldRequest) (_ api.Holding, has fleet.Index, _ error) {
	var was contact
	c.holders.change(holder, func(now *contact) { was = *now })
	costly := holder != place.TheStore && holder != c.store.ownHolder() && bytesOf(req.Batches) >= worthSparing
	fedByLeader := c.follows() && !req.Quorum && req.Admits == "" && time.Since(was.unfed) > feedFor
	if costly && (fedByLeader || !was.silent.IsZero() || c.store.isDown(holder)) {
		question := api.HoldRequest{Offer: place.Offer{History: fleet.LedgerHistory{Fleet: o.history.Fleet}}}
		if fedByLeader {
			question.Awaits = o.history.Revision
		}
		reply, err := c.hold(ctx, holder, agent, o, question)
		if err != nil {
			return reply, 0, err
		}
		// One that has restarted may have read its floor from the page cache. An offer has it synced.
		if has := was.has; fedByLeader && reply.Restarted == "" {
			if reply.Floor.Epoch() == o.history.Epoch() && o.history.Shared(reply.Floor) >= min(reply.Floor.Revision, o.history.Revision) {
				has = max(has, min(reply.Last, o.last.Index))
			}
			if o.history.Shared(reply.Floor) >= o.history.Revision {
				return reply, has, nil
			}
			req.Batches = slices.DeleteFunc(slices.Clone(req.Batches), func(b place.Batch) bool { return b.Last.Index <= has })
		}
		if fedByLeader && reply.Floor == was.Floor { // a leader that is only slow is still waited for
			c.holders.change(holder, func(now *contact) { now.unfed = time.Now() })
		}
	}
	reply, err := c.hold(ctx, holder, agent, o, req)
	return reply, o.last.Index, err
}

// follows reports whether another replica leads, and the holders know how to wait for its offers.
func (c *confirmation) follows() bool {
	return c.server.Leader() != 0 && !leads(c.server) && c.store.FleetVersion() >= fleet.Version02
}

func bytesOf(batches []place.Batch) (n int) {
	for _, b := range batches {
		n += len(b.Data)
	}
	return n
}
