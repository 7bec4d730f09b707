package operator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/strain"
	"requorum/internal/node/limits"
	"requorum/internal/wire/echo"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// timeEchoes keeps a link to each machine that the judge samples.
func (h *hints) timeEchoes(ctx context.Context) {
	links := rpc.NewLinkClient(h.o.Credentials, pki.Agent)
	withheld := ownWithheld(ctx)
	keepEach(ctx, h.judge.Sampled, func(ctx context.Context, id fleet.MachineID) {
		h.keepLink(ctx, id, func(agent string) error {
			return echo.Run(ctx, links, agent, func(e detect.Echo) time.Duration {
				e.Withheld = max(withheld(), h.strains.of(id).Withheld)
				return h.judge.Echoed(id, e)
			})
		})
	})
}

// ownWithheld returns a reader of the share of this host's CPU time that has lately been withheld.
func ownWithheld(ctx context.Context) func() strain.Percent {
	var share atomic.Uint32
	var was strain.Counters
	go every(ctx, detect.Timeout, func() {
		now := limits.Host.Counters(0)
		share.Store(uint32(now.Since(was, detect.Timeout).Withheld))
		was = now
	})
	return func() strain.Percent { return strain.Percent(share.Load()) }
}

// inSickZone reports whether an operator is, by the verdicts of most. If each went by its own, some clusters could have no operator, or two.
func (h *hints) inSickZone(id fleet.OperatorID) bool {
	return h.judge.MostFindSick(fleet.Zone(h.o.zones()[id]))
}

// weigh has the judge go through the racks and zones.
func (h *hints) weigh(now time.Time, machines []plan.Machine) {
	sites := make([]fleet.Site, 0, len(machines))
	for _, m := range machines {
		if !m.Leaving && !m.Drained { // it is no sign of trouble when those go
			sites = append(sites, m.Site())
		}
	}
	changed := h.judge.Weigh(now, h.o.id, fleet.Zone(h.o.zones()[h.o.id]), sites)
	if v := h.judge.Verdict(); changed && v.Health == detect.Well && len(v.Machines) == 0 {
		slog.Info("every place is well again")
	} else if changed {
		slog.Warn("a place is not well", "health", v.Health, "zone", v.Zone, "racks", v.Racks, "machines", v.Machines, "view", h.judge.View(), "badEchoes", h.judge.BadEchoes())
	}
}

// leadFromWellZone has the first of the working operators take the ledger's lead out of a sick zone.
func (o *Operator) leadFromWellZone(ctx context.Context) {
	every(ctx, detect.Beat/2, func() {
		if working := o.peers.living(); o.hints.judge.Verdict().Health != detect.Sick || len(working) > 0 && working[0] != o.id || o.hints.inSickZone(o.id) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, detect.Beat)
		defer cancel()
		if err := o.store.LeadInsteadOf(ctx, o.hints.inSickZone); err != nil {
			slog.Debug("the ledger is still led from a sick zone", "error", err)
		}
	})
}

func (c *crew) wakeAll() {
	for r := range c.o.store.Each {
		c.wake(r.Spec.Name)
	}
}

// sidelined returns the replicas in a sick zone that have lately answered.
func (p *peers) sidelined() (ids []fleet.OperatorID) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for id := range p.o.Peers {
		if p.o.hints.inSickZone(id) && (id == p.o.id || time.Since(p.answered[id].at) < rpc.LineSilence) {
			ids = append(ids, id)
		}
	}
	return ids
}
