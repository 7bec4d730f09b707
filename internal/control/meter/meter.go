// Package meter is an operator's view of what the members are doing: their calls, their copies, and the accounts of
// what each tenant has used. It asks the agents when it has time, so it adds nothing to their reports. Only a rollout decides anything by it.
package meter

import (
	"context"
	"net/http"
	"sync"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
)

const (
	// gatherEvery is as often as Prometheus usually scrapes.
	gatherEvery = 15 * time.Second
	// fresh is how long an answer of the agents serves everyone who asks.
	fresh = time.Second
	// askTimeout is short, since a person may be waiting, and an agent answers from memory.
	askTimeout = time.Second
)

// World is what the rest of the operator knows.
type World interface {
	// Machines returns a map that nobody changes.
	Machines() map[fleet.MachineID]plan.Machine
	Sight(time.Time) detect.Sight
	Strain(fleet.MachineID) strain.Reading
	// DatabaseBytes is zero if no member has reported a size.
	DatabaseBytes(*fleet.Cluster) int64
	// MachineOf is where a volume is, which a new member's record does not say yet.
	MachineOf(fleet.VolumeID) fleet.MachineID
	// Hurries reports whether hot recoveries are under way, and AwaitCalm waits a while for them to end.
	Hurries() bool
	AwaitCalm(context.Context)
	// KeepsAccounts reports whether it is this operator's turn. If two think so, they only waste a write.
	KeepsAccounts() bool
}

// Meter is one operator's.
type Meter struct {
	Store  *ledger.Store
	Agents *http.Client
	World  World

	calls      calls
	copies     copies
	recoveries recoveries
	gateways   gateways
	// booking is held to write a page of the accounts. It guards booked, which is how far that page was last seen to reach.
	booking [ledger.UsagePages]sync.Mutex
	booked  [ledger.UsagePages]time.Time
}

// Run keeps the metrics and the accounts up to date until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	select {
	case <-m.Store.Ready():
	case <-ctx.Done():
	}
	for first := true; ctx.Err() == nil; first = false {
		m.World.AwaitCalm(ctx)
		next := time.After(gatherEvery)
		m.countRecoveries(ctx)
		if m.counts() == nil {
			m.gather(ctx)
			m.keepAccounts(ctx, first)
		}
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// counts refuses while some members may be of a release that counts nothing.
func (m *Meter) counts() error {
	if m.Store.FleetVersion() < fleet.Version02 {
		return fleet.Refuse(fleet.Mismatch, "the fleet measures its clusters' work only once its upgrade is finished: see `requorum upgrade finish`")
	}
	return nil
}

// ask returns the answers of those of some machines that give one. It goes on if the caller leaves, since others share the result.
func (m *Meter) ask(ctx context.Context, machines map[fleet.MachineID]plan.Machine, req api.ActivityRequest) map[fleet.MachineID]api.Activity {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	answers := make(map[fleet.MachineID]api.Activity, len(machines))
	var mu sync.Mutex
	var asking sync.WaitGroup
	for id, machine := range machines {
		if machine.Silent || machine.Agent == "" {
			continue
		}
		asking.Go(func() {
			if answer, err := api.AskActivity.Call(ctx, m.Agents, machine.Agent, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
		})
	}
	asking.Wait()
	return answers
}
