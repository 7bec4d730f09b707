package kubernetes

import (
	"context"
	"log/slog"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// finishEvery is how often the controller tries again. Each try asks every part of the fleet.
const finishEvery = 10 * time.Second

// raiseVersion does what `requorum upgrade finish` does, as soon as every part runs the release that the chart's values name.
func (c *Controller) raiseVersion(ctx context.Context) error {
	if c.FleetVersion == fleet.Version01 { // every fleet has reached that
		return nil
	}
	_ = wait.PollUntilContextCancel(ctx, finishEvery, true, func(ctx context.Context) (done bool, _ error) { // it fails only when ctx ends
		_, err := access.Change(ctx, c.fleet, api.FinishUpgrade, api.FinishRequest{To: c.FleetVersion})
		if err != nil {
			slog.Info("the fleet's version can't be raised yet", "to", c.FleetVersion, "why", err)
		}
		return err == nil, nil
	})
	return nil
}
