package upgrade

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/rpc"
)

// censusEvery is how often each operator asks every part, while the fleet's version is behind. Afterwards none asks.
const censusEvery = 5 * time.Second

// Ledger is what a Watch needs of the ledger.
type Ledger interface {
	Ready() <-chan struct{}
	FleetVersion() fleet.Version
	UpdateSettings(context.Context, func(*fleet.Settings)) error
}

// Watch is one operator's knowledge of the releases that run in its fleet.
type Watch struct {
	Self fleet.OperatorID
	// Peers has every operator's address, this one's too.
	Peers     map[fleet.OperatorID]string
	Ledger    Ledger
	Scheduler interface {
		Machines(context.Context) ([]scheduling.Machine, error)
	}
	// Operators and Agents are the clients that reach them.
	Operators, Agents *http.Client

	last atomic.Pointer[census]
	// olderAgents has the release of each machine whose last call was from an older one than this.
	olderAgents sync.Map
	gateways    gateways
}

// Mount answers the other operators' question.
func (w *Watch) Mount(mux *http.ServeMux) {
	api.AskRelease.Handle(mux, func(context.Context, rpc.None) (api.Releases, error) {
		return api.Releases{Own: fleet.NewestVersion, FleetVersion: w.Ledger.FleetVersion(), Gateways: w.gateways.recent()}, nil
	})
}

// Run keeps the census fresh until the fleet's version is the newest. It fails only if this operator must not run in the fleet.
func (w *Watch) Run(ctx context.Context) error {
	select {
	case <-w.Ledger.Ready():
	case <-ctx.Done():
	}
	for ok := ctx.Err() == nil; ok && w.Ledger.FleetVersion() < fleet.NewestVersion; ok = beat.Next(ctx, censusEvery) {
		found, err := w.take(ctx)
		if err != nil {
			continue // the status says why the scheduler is away
		}
		if first := w.last.Swap(&found) == nil; first {
			if err := found.refuseToJoin(w.Self); err != nil {
				return err
			}
		}
		w.restore(ctx, found.highestVersion())
	}
	return nil
}

// restore raises the version again if the ledger has lost it, as when it was rebuilt while every part that knew was away.
func (w *Watch) restore(ctx context.Context, remembered fleet.Version) {
	if remembered <= w.Ledger.FleetVersion() {
		return
	}
	if err := w.Ledger.UpdateSettings(ctx, func(s *fleet.Settings) { s.Version = max(s.Version, remembered) }); err != nil {
		slog.Warn("the ledger lacks the fleet's version", "version", remembered, "error", err)
	}
}

// Last returns what the last census showed.
func (w *Watch) Last() api.Upgrade {
	version := w.Ledger.FleetVersion()
	if last := w.last.Load(); last != nil && version < fleet.NewestVersion {
		return last.judge(version)
	}
	return api.Upgrade{FleetVersion: version, Release: fleet.NewestVersion}
}

// Now asks every part afresh, unless the fleet's version is the newest already.
func (w *Watch) Now(ctx context.Context) (api.Upgrade, error) {
	if w.Ledger.FleetVersion() >= fleet.NewestVersion {
		return w.Last(), nil
	}
	found, err := w.take(ctx)
	if err != nil {
		return api.Upgrade{}, err
	}
	return found.judge(w.Ledger.FleetVersion()), nil
}

// MayFinish refuses unless the version can be raised as the request asks.
func MayFinish(u api.Upgrade, req api.FinishRequest) error {
	switch {
	case req.To != u.Release:
		return fleet.Refuse(fleet.Mismatch, "the operator runs release %s, so it can't raise the fleet's version to %s", u.Release, req.To)
	case len(u.Older) > 0:
		return fleet.Refuse(fleet.Mismatch, "the fleet's version stays %s, since these parts run an older release than %s: %s", u.FleetVersion, u.Release, list(u.Older))
	case len(u.Silent) > 0 && !req.ConfirmedStopped:
		return fleet.Refuse(fleet.OutOfReach, "the fleet's version stays %s, since these parts don't answer, and may run that release: %s. "+
			"Bring them back, or add --confirm-stopped if they are off. Each must then be upgraded before it can work again", u.FleetVersion, list(u.Silent))
	}
	return nil
}

// list names the first parts. A large fleet may have thousands.
func list(parts []api.Part) string {
	const most = 50
	var names []string
	for _, part := range parts[:min(len(parts), most)] {
		names = append(names, part.String())
	}
	if len(parts) > most {
		names = append(names, fmt.Sprintf("and %d more, which `requorum upgrade status` lists", len(parts)-most))
	}
	return strings.Join(names, ", ")
}
