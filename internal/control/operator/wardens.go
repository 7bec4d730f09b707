package operator

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/warden"
	"requorum/internal/wire/api"
)

const (
	// handEvery is how soon the wardens get a new list, and countEvery how often they are looked over.
	handEvery, countEvery = 250 * time.Millisecond, 2 * time.Second
	handTimeout           = 2 * time.Second
	// After a rebuild of the ledger, every machine is handed the list.
	handsAtOnce = 64
	// wardensShare stands in place of a cluster's name, so that one replica names the wardens.
	wardensShare fleet.ClusterName = "(wardens)"
)

// wardens is what this replica knows of them (rule 11). Package warden decides.
type wardens struct {
	o *Operator

	mu       sync.RWMutex
	handover warden.Handover
	view     api.WardensView
}

// of is what the planner needs to know for a cluster.
func (ws *wardens) of(uid fleet.ClusterUID) plan.Wardens {
	ws.mu.RLock()
	defer ws.mu.RUnlock()
	return plan.Wardens{Hold: ws.handover.Held(uid), InReach: ws.view.CanFence}
}

func (ws *wardens) seen() api.WardensView {
	ws.mu.RLock()
	defer ws.mu.RUnlock()
	return ws.view
}

func (ws *wardens) locked(f func()) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	f()
}

// hand gives each new list to all who may be minting.
func (ws *wardens) hand(ctx context.Context) {
	every(ctx, handEvery, func() {
		list, sets := ws.o.store.List()
		if list == nil {
			return
		}
		var pending []fleet.Warden
		inReach := warden.Suffice(sets, func(w fleet.Warden) bool {
			m := ws.o.hints.machine(w.Machine)
			return m.ID != "" && !m.Silent && !m.CutOff
		})
		ws.locked(func() {
			ws.handover.Begin(list, sets)
			pending, ws.view.CanFence = ws.handover.Pending(), inReach
		})
		ws.each(pending, func(w fleet.Warden) {
			if held, err := ask(ctx, handTimeout, api.HandList, ws.o.Agents, w.Agent, list); err == nil {
				ws.locked(func() { ws.handover.Note(list.Stamp, held.Machine, held.Stamp) })
			}
		})
	})
}

// each calls those that are not silent, where the scheduler now has them.
func (ws *wardens) each(all []fleet.Warden, call func(fleet.Warden)) {
	var calls errgroup.Group
	calls.SetLimit(handsAtOnce)
	for _, w := range all {
		m := ws.o.hints.machine(w.Machine)
		if m.Agent != "" {
			w.Agent = m.Agent
		}
		if !m.Silent {
			calls.Go(func() error { call(w); return nil })
		}
	}
	_ = calls.Wait() // none fails
}

// review names the wardens, and asks each whether it could mint.
func (ws *wardens) review(ctx context.Context) {
	var last time.Time
	every(ctx, handEvery, func() {
		list, sets := ws.o.store.List()
		// A fleet has no wardens only while it starts, or if it is too small for any.
		if list == nil || time.Since(last) < countEvery && sets.Current.Quorum > 0 && ws.seen().CanMint() {
			return
		}
		last = time.Now()
		ws.count(ctx, list)
		if ws.o.peers.owner(wardensShare) == ws.o.id {
			ws.name(ctx, sets)
		}
	})
}

func (ws *wardens) count(ctx context.Context, list *warden.List) {
	ready := []fleet.MachineID{}
	ws.each(list.Set.Wardens, func(w fleet.Warden) {
		if a, err := ask(ctx, handTimeout, api.AskWarden, ws.o.Agents, w.Agent, list.Stamp); err == nil && a.Vouches && a.From == w.Machine {
			ws.locked(func() { ready = append(ready, w.Machine) })
		}
	})
	slices.Sort(ready)
	ws.locked(func() { ws.view.Named, ws.view.Quorum, ws.view.Ready = len(list.Set.Wardens), list.Set.Quorum, ready })
}

// name replaces the wardens that have been silent for a whole lease, and forgets the sets that can mint no more.
func (ws *wardens) name(ctx context.Context, sets fleet.WardenSets) {
	var machines []warden.Candidate
	drained := ws.o.store.CachedSettings().Drained
	for id, m := range ws.o.hints.machines() {
		away := m.Agent == "" || m.Silent && ws.o.hints.sighting(id, "").Age > ws.o.Lease
		machines = append(machines, warden.Candidate{Warden: fleet.Warden{Machine: id, Agent: m.Agent}, Zone: m.Zone, Rack: m.Rack, Away: away, Drained: slices.Contains(drained, id)})
	}
	var next fleet.WardenSets
	ws.locked(func() { next = ws.handover.Retire(sets) })
	next = warden.Renew(next, machines)
	if reflect.DeepEqual(next, sets) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	err := ws.o.store.UpdateSettings(ctx, func(s *fleet.Settings) {
		if reflect.DeepEqual(s.Wardens, sets) {
			s.Wardens = next
		}
	})
	if err == nil && !reflect.DeepEqual(next.Current, sets.Current) {
		slog.Info("wardens named", "wardens", next.Current.Wardens)
	}
}

// forget removes a deleted cluster's record. If its members may run on, its fence first goes where it stays.
func (o *Operator) forget(ctx context.Context, r ledger.Record) error {
	if !r.Fenced && (r.Opened != 0 || r.Hold != nil) {
		if err := o.store.UpdateSettings(ctx, func(s *fleet.Settings) {
			if !slices.Contains(s.Unsealed, r.UID) {
				s.Unsealed = append(s.Unsealed, r.UID)
			}
		}); err != nil {
			return err
		}
	}
	return o.store.Delete(ctx, r)
}
