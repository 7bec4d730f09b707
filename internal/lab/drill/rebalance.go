package drill

import (
	"context"
	"fmt"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// rebalance turns rebalancing on, and returns when it has nothing left to do for the cluster's zones.
func (d *Drill) rebalance(ctx context.Context, c *cluster) error {
	if _, err := d.Admin.Apply(ctx, api.ApplyRequest{Rebalance: new(true)}); err != nil {
		return err
	}
	return d.poll(ctx, d.lookEvery(), func() error {
		r, err := d.Record(ctx, c.spec.Name)
		if err != nil {
			return err
		}
		zones := map[string]int{}
		for _, m := range r.Members {
			zone, _, _ := strings.Cut(string(m.Machine), "r")
			zones[zone]++
			if zones[zone] >= fleet.Majority(r.Spec.Members) {
				return fmt.Errorf("%s has a majority in %s", c.spec.Name, zone)
			}
		}
		if !r.Settled() {
			return fmt.Errorf("a member of %s is still being moved", c.spec.Name)
		}
		return nil
	})
}
