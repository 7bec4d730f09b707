package ledger

import (
	"context"

	"requorum/internal/core/place"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
)

// A holder that is blank or has restarted may have lost a seal, or a write that was counted as held. So the other holders
// must show that there has been no takeover, and it must then take a floor from after every write (rule 19).

// standing returns the ledger as it is after such a read.
func (c *confirmation) standing(ctx context.Context) (*offer, error) {
	t := c.store.held.draw()
	v, err := c.read(ctx)
	if err == nil && v.heirs.Since != 0 {
		err = c.store.held.awaitAnswer(ctx, c.server, c.server.KV().Rev(), t)
	}
	if err != nil {
		return nil, err
	}
	return c.offer(ctx)
}

// admit does both in the holder's own call.
func (c *confirmation) admit(ctx context.Context, holder place.Holder, agent, id string) (o *offer, reply api.Holding, err error) {
	brief, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if o, err = c.standing(brief); err == nil {
		reply, err = c.hold(ctx, holder, agent, o, api.HoldRequest{Offer: place.Offer{History: o.history, Note: o.note, Admits: id}, Batches: o.batches})
	}
	return o, reply, err
}

// keepAdmitting makes the read for holders that have restarted. It is apart from their calls, since they count for each other.
func (c *confirmation) keepAdmitting(ctx context.Context) {
	for ok := true; ok; ok = beat.Next(ctx, beatEvery) {
		restarted := c.holders.all().replies(func(was contact) bool { return was.Restarted != "" && was.Restarted != was.admitted })
		if len(restarted) == 0 {
			continue
		}
		o, err := c.standing(ctx)
		if err != nil {
			continue // the ledger's status says what it waits for
		}
		for holder, k := range restarted {
			c.holders.change(holder, func(now *contact) { now.admitted, now.admittedAt = k.Restarted, o.history.Revision })
		}
	}
}
