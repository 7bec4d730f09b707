package operator

import (
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// A member notes its last promise on its machine (rule 7). When its volume moves, that must follow if it can.

// keepPromise remembers the highest promise that a member was heard to have made.
func (w *worker) keepPromise(id fleet.Identity, p fleet.Promise) {
	w.keep(id.Volume, func(r *result) { r.promised = r.promised.Merge(message.PromisedBy(id, p)) })
}

// noteMove remembers where a member ran, since the record forgets that before the member starts elsewhere.
func (w *worker) noteMove(m fleet.Member, to fleet.MachineID) {
	if m.Machine != "" && to != "" && m.Machine != to {
		w.keep(m.Volume, func(r *result) { r.left = m.Machine })
	}
}

// promised returns what a volume must hold when it is read on a machine. It waits for the machine that the
// volume has left only while that may answer, since a dead one's volumes are needed most.
func (w *worker) promised(ctx context.Context, c fleet.Cluster, v fleet.VolumeID, on fleet.MachineID) message.Promised {
	m := c.Member(v)
	if m == nil {
		return message.Promised{}
	}
	w.noteMove(*m, on)
	var known result
	w.keep(v, func(r *result) { known = *r })
	if left := w.o.hints.machine(known.left); left.ID != "" && left.ID != on && !left.Silent && !left.CutOff {
		ctx, stop := w.o.untilSilent(ctx, left.ID)
		defer stop()
		if p, err := ask(ctx, commandTimeout, api.LastPromise, w.o.Agents, left.Agent, c.Identity(*m)); err == nil {
			w.keepPromise(c.Identity(*m), p)
			w.keep(v, func(r *result) { known = *r })
		}
	}
	return known.promised
}
