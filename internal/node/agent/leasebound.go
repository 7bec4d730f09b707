package agent

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/wire/api"
)

// raiseLeaseBound has the operators raise the bound that a grant waits for, if any, and tells the member.
// After a failure, the member's next state asks again.
func (a *agent) raiseLeaseBound(ctx context.Context, p *process, wanted time.Duration) {
	if wanted == 0 || !p.raising.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer p.raising.Store(false)
		bound := api.LeaseBound{Identity: p.Identity(), Longest: wanted}
		err := a.operators.RaiseLeaseBound(ctx, bound)
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, pushTimeout)
			defer cancel()
			_, err = api.PushLeaseBound.Call(ctx, a.members, p.Address.Control, bound)
		}
		if err != nil {
			slog.Warn("a tenant's lease is longer than any before, and can't be put on record", "volume", bound.Identity.Volume, "ttl", wanted, "err", err)
		}
	}()
}
