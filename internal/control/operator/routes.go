package operator

import (
	"context"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/word"
)

// This file has what an operator does beforehand, so that word of a verdict can go through the racks.

// keepRehearsing keeps a route ready to each rack. An agent of release 0.1 takes no word that way.
func (l *listener) keepRehearsing(ctx context.Context) {
	every(ctx, 2*detect.Beat, func() {
		if l.o.store.FleetVersion() >= fleet.Version02 && !l.o.crew.turns.hurrying() {
			l.teller.Rehearse(ctx, l.o.hints.recipients())
		}
	})
}

// recipients returns the machines of each rack that have reported, and have not fallen silent since.
func (h *hints) recipients() map[fleet.Place][]word.Recipient {
	racks := map[fleet.Place][]word.Recipient{}
	for id, m := range h.machines() {
		if !m.Silent && h.hasReported(id) {
			rack := m.Site().RackPlace()
			racks[rack] = append(racks[rack], word.Recipient{Machine: id, Agent: m.Agent})
		}
	}
	return racks
}

func (h *hints) hasReported(id fleet.MachineID) bool {
	m := h.find(id)
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.volumes != nil
}

// findNeighbours answers from the ledger's cache, so it needs no quorum. It leaves out the volumes that the caller does not have.
func (o *Operator) findNeighbours(ctx context.Context, volumes []fleet.VolumeID) (map[fleet.VolumeID]detect.Neighbours, error) {
	if why := *o.peers.unable.Load(); why != "" {
		return nil, fleet.Refuse(fleet.Busy, "this operator may be out of date: %s", why)
	}
	machine, found := fleet.MachineID(rpc.Caller(ctx).Name), map[fleet.VolumeID]detect.Neighbours{}
	for _, v := range volumes {
		if r, known := o.store.Peek(v.Cluster()); known && o.has(machine, v) {
			found[v] = detect.NeighboursOf(&r.Cluster, o.hints.siteOf)
		}
	}
	return found, nil
}
