package sim

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/wire"
)

// LosePackets drops a share of the packets into and out of the target for a time. Zero percent ends that.
func (f *Fleet) LosePackets(ctx context.Context, target string, percent int, lasting time.Duration) error {
	if percent < 0 || percent > 100 || lasting <= 0 || lasting > maxLasting {
		return fleet.Refuse(fleet.Invalid, "a loss of packets needs a percentage from 0 to 100, and a positive time of at most %s", maxLasting)
	}
	return f.inflict(ctx, wire.Fault{Action: wire.LosePackets, Target: target, Percent: percent, For: lasting})
}
