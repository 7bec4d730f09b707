package seeded

import (
	"fmt"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
	"requorum/internal/core/plan"
)

const (
	clientEvery = 900 * ms
	backupEvery = 25 * time.Second
)

// request sends a read or a write to any process at all, of any generation: clients keep old
// connections, and reach members that the operator can't.
func (w *world) request() {
	p := pick(w, filter(w.processes, (*process).gateOpen))
	if p != nil {
		w.ask(p, w.chance(w.mix.writes), func() {})
	}
}

// ask sends a request, and often another soon after its answer.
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
	before.at = w.now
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
			w.told = w.told.with(journal.Record, w.ledger.copy())
			w.backup = &backup{fleet.Backup{Key: fmt.Sprint(e.number), Applied: e.Position, Revision: e.revision}, p.id.Generation()}
			if g := w.ledger.record.Baseless; g != 0 && g <= p.id.Generation() && w.ledger.down == 0 {
				w.decideOn(plan.BaseStored{UID: w.ledger.record.UID, Baseless: g})
			}
		})
	}
}

func (w *world) backupOf(b fleet.Backup) *entry {
	number, _ := strconv.Atoi(b.Key) // takeBackup wrote it
	return w.history.entries[number]
}
