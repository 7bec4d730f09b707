package drill

import (
	"context"
	"fmt"
	"slices"

	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// checkForecast asks what the loss of a place would do. It must call blocked exactly the clusters that are to end so.
func (d *Drill) checkForecast(ctx context.Context, place string, volumes sim.Volumes) error {
	forecast, err := access.Read(ctx, d.Admin, api.WhatIf, api.WhatIfRequest{Lose: []string{place}, WithVolumes: volumes == sim.Lose})
	if err != nil {
		return err
	}
	for _, c := range d.clusters {
		name := c.spec.Name
		if outcome := d.scenario.groupOf(name).Outcome; slices.Contains(forecast.Blocked, name) != (outcome == Blocked || outcome == Overridden) {
			return fmt.Errorf("the outcome of %s is to be %q, and whatif says that losing %s blocks %s", name, outcome, place, forecast.Blocked)
		}
	}
	return nil
}
