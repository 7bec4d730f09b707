package seeded

import (
	"fmt"
	"strconv"
	"time"

	"requorum/internal/fleet"
)

const (
	clientEvery = 900 * ms
	backupEvery = 25 * time.Second
	// patience is how long a person leaves a cluster blocked once the faults have stopped. By then
	// the operator has had every chance to see that it need not be.
	patience = 45 * time.Second
)

// request sends a read or a write to any process at all, of any generation: clients keep old
// connections, and reach members that the operator can't.
func (w *world) request() {
	p := pick(w, filter(w.processes, (*process).gateOpen))
	if p != nil {
		w.ask(p, w.chance(w.mix.writes), func() {})
	}
}

// ask sends a request, and often another soon after its answer, within the window of the last proof.
func (w *world) ask(p *process, write bool, answered func()) {
	w.askOnce(p, write, func() {
		answered()
		if w.chance(0.3) {
			w.after(nil, w.between(0, 600*ms), func() { w.ask(p, w.chance(w.mix.writes), func() {}) })
		}
	})
}

func (w *world) askOnce(p *process, write bool, answered func()) {
	before := w.truth.seen
	w.after(p.actor, w.latency(), func() {
		p.serve(write, func(e *entry) {
			w.answered(p, write, before, e)
			answered()
		})
	})
}

type backup struct {
	fleet.Backup
	generation fleet.Generation
}

func (w *world) takeBackup() {
	if p := pick(w, w.processes); p != nil && w.mix.backups {
		p.serve(false, func(e *entry) {
			w.backup = &backup{fleet.Backup{Key: fmt.Sprint(e.number), Applied: e.Position, Revision: e.revision}, p.id.Generation()}
		})
	}
}

func (w *world) backupOf(b fleet.Backup) *entry {
	number, _ := strconv.Atoi(b.Key) // takeBackup wrote it
	return w.history.entries[number]
}

// consider is a person looking at a blocked cluster.
func (w *world) consider(p *pass, block fleet.Block) {
	c := w.ledger.record
	w.count("blocked passes")
	late := w.calm != 0 && p.began-max(w.calm, w.truth.progressed) > patience
	if late {
		w.stillBlocked(block)
	}
	switch {
	case c.Blocked == nil || c.Generation != p.Cluster.Generation || c.Opened != p.Cluster.Opened || c.Override != nil:
	case block.Source == "" && block.Backup == nil:
		if late {
			w.end("with nothing left")
		}
	case late || w.mix.hasty && w.chance(0.5):
		w.count("override given")
		w.edit(func(c *fleet.Cluster) {
			c.Phase = fleet.Closing
			c.Override = &fleet.Override{Plan: block.Plan, By: "a person", Generation: c.Generation, Block: block}
		})
		w.after(nil, w.between(2*w.mix.lease, 4*w.mix.lease), func() { w.confirmStopped(block.Plan) })
	}
}

// confirmStopped is the person's word, kept: each member is first stopped, or cut off from its disk.
func (w *world) confirmStopped(plan string) {
	given := w.ledger.record.Override
	if given == nil || given.Plan != plan {
		return
	}
	for _, p := range w.processes {
		if w.chance(0.5) {
			p.exit("a person stopped it")
		} else {
			p.cutOff()
		}
	}
	for _, d := range w.volumes {
		d.stopped = max(d.stopped, given.Generation)
	}
	w.count("override confirmed stopped")
	confirmed := *given
	confirmed.ConfirmedStopped = true
	w.edit(func(c *fleet.Cluster) { c.Override = &confirmed })
}
