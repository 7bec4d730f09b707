package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// This file acts on the verdicts on single machines (detect.Lost). Few clusters have a member on any one machine, so their
// members are told directly, and no word goes round the racks.

// takeDoubts has the machines of the members that an agent's own are waiting for asked for a sign of life.
func (l *listener) takeDoubts(ctx context.Context, missed map[fleet.VolumeID][]fleet.MemberID) (rpc.None, error) {
	h, caller := l.o.hints, fleet.MachineID(rpc.Caller(ctx).Name)
	for v, ids := range missed {
		r, known := l.o.store.Peek(v.Cluster())
		if !known || !l.o.has(caller, v) {
			continue
		}
		for _, m := range r.Members {
			if slices.Contains(ids, m.ID) && h.judge.Doubt(m.Machine, time.Now()) {
				go h.askForSignOfLife(context.WithoutCancel(ctx), m.Machine)
			}
		}
	}
	return rpc.None{}, nil
}

func (h *hints) askForSignOfLife(ctx context.Context, id fleet.MachineID) {
	if _, err := ask(ctx, detect.Timeout, api.AskReport, h.o.Agents, h.machine(id).Agent, rpc.None{}); err == nil {
		h.judge.Answers(id, time.Now())
	}
}

func (l *listener) agreeOnMachines(ctx context.Context, now time.Time) {
	fallen := l.o.hints.judge.AgreeOnMachines(now, l.electorate())
	if len(fallen) == 0 {
		return
	}
	l.lostAt.Store(&now)
	l.invokeWills(ctx, fallen)
	notify(l.recount)
	notify(l.sweep)
	go l.tellOfLoss(ctx, fallen, nil)
	slog.Warn("machines have fallen silent", "machines", slices.Sorted(maps.Keys(fallen)))
}

// invokeWills gives the ledger a verdict that names all that those machines' zones have lost. No will covers one machine alone.
func (l *listener) invokeWills(ctx context.Context, fallen detect.Lost) {
	gone := l.goneFrom(fallen.Touches)
	if len(gone) < 2 {
		return
	}
	down := detect.Down{}
	maps.Copy(down, l.o.hints.judge.Down())
	for id := range gone {
		if !down[l.o.hints.siteOf(id).RackPlace()] {
			down[id.Place()] = true
		}
	}
	l.o.heralds.giveVerdict(ctx, down)
}

// goneFrom returns the machines of some zones that are missed, however long ago they fell.
func (l *listener) goneFrom(inZone func(fleet.Zone) bool) map[fleet.MachineID]bool {
	h, gone := l.o.hints, map[fleet.MachineID]bool{}
	lost, down := h.judge.Lost(), h.judge.Down()
	for id, m := range h.machines() {
		if _, isLost := lost[id]; (isLost || m.Silent || down[m.Site().RackPlace()]) && inZone(m.Zone) {
			gone[id] = true
		}
	}
	return gone
}

// tellOfLoss tells the members that have a peer on the machines, or in the racks, that have just fallen. It names all that their
// zones have lost earlier too, so that a cluster which loses its majority piece by piece raises its alarm with the last piece.
// Losses in other zones are no sign that this one is real, and a needless alarm would then find no mirror to recover from.
func (l *listener) tellOfLoss(ctx context.Context, machines detect.Lost, racks detect.Down) {
	h, down := l.o.hints, l.o.hints.judge.Down()
	gone := l.goneFrom(func(z fleet.Zone) bool { return machines.Touches(z) || racks.Touches(z) })
	// The racks' own word names all that is down, so it lacks only the others.
	unnamed := func(id fleet.MachineID) bool { return gone[id] && !down[h.siteOf(id).RackPlace()] }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(gone)), unnamed) {
		return
	}
	fell := func(id fleet.MachineID) bool {
		_, lost := machines[id]
		return lost || gone[id] && racks[h.siteOf(id).RackPlace()]
	}
	wordFor := func(c *fleet.Cluster, down func(fleet.MachineID) bool) message.Down {
		word := detect.WordFor(c, down)
		// One keeper alone may only be restarting, so its mirrors stay unless a save has to wait for them.
		if len(gone) == 1 {
			word.Keepers = nil
		}
		return word
	}
	words := downWords{}
	for r := range l.o.store.Each {
		if wordFor(&r.Cluster, fell).Equal(message.Down{}) || wordFor(&r.Cluster, unnamed).Equal(message.Down{}) {
			continue
		}
		l.address(words, &r.Cluster, wordFor(&r.Cluster, func(id fleet.MachineID) bool { return gone[id] }), func(fleet.MachineID) bool { return true })
	}
	if len(words) > toldByAll {
		tellers := append(l.o.peers.prompt(), l.o.id)
		maps.DeleteFunc(words, func(id fleet.MachineID, _ map[fleet.VolumeID]message.Down) bool {
			return rendezvous(tellers, string(id)) != l.o.id
		})
	}
	l.send(ctx, words)
}

// operatorLost reports whether another operator fell with the lost machines of its zone.
func (l *listener) operatorLost(id fleet.OperatorID) bool {
	judge, zone := l.o.hints.judge, fleet.Zone(l.o.zones()[id])
	lost := judge.Lost()
	if id == l.o.id || !lost.Touches(zone) {
		return false
	}
	absence := detect.Absence{Zone: zone, Unheard: l.o.peers.unheard(id), SinceVerdict: time.Since(*l.lostAt.Load()), Agrees: judge.AgreesOnLoss(id)}
	return lost.Took(absence, len(l.goneFrom(func(z fleet.Zone) bool { return z == zone })))
}
