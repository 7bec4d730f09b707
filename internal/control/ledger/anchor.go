package ledger

import (
	"context"
	"time"

	"requorum/internal/core/place"
)

// anchorKey has the ledger's place.Anchor.
const anchorKey = "anchor"

// anchor writes the next record of the store's duty, if there is one.
func (c *confirmation) anchor(ctx context.Context, site place.Site) (written bool, _ error) {
	heard := c.holders.all()
	v, err := c.read(ctx)
	if err != nil {
		return false, err
	}
	_, _, _ = c.store.held.want(c.server, progress{held: v.anchor.Since}) // an earlier leader may have written it
	wanted := site.Duty(v.places.Now, heard.gone(c.store.dropAfter))
	if c.store.surveyor.Backups != nil {
		if _, fault := c.store.conditional(); fault != nil {
			wanted = place.NoDuty
		}
	}
	if time.Since(heard[place.TheStore].called) > c.store.dropAfter { // it may have died with the zone
		wanted = min(wanted, v.anchor.Now)
	}
	next, changed := v.View().Anchored(wanted, v.View().Trusted(heard.replies(contact.answers)), c.store.held.reached())
	if !changed {
		return false, nil
	}
	return c.swap(ctx, anchorKey, Version(v.anchor.Since), next)
}

// settleAnchor takes the store's duty as far as it can go now. A survivor relies on it only once the places have heard.
func (c *confirmation) settleAnchor(ctx context.Context, site place.Site) error {
	for {
		if written, err := c.anchor(ctx, site); !written {
			return err
		}
		if err := c.store.held.await(ctx, c.server.KV().Rev()); err != nil {
			return err
		}
	}
}
