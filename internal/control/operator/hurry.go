package operator

import (
	"context"
	"errors"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// A look at a cluster that has lost its majority begins as soon as the reports are overdue. It reads the
// survivors, the floors and the record, asks nothing of the overdue, and ends with a survivor's alarm.
// Any other look stops waiting for overdue machines once the hints say what it would learn.

// errNoAlarm voids a look that left out too much to be acted on without one.
var errNoAlarm = errors.New("no survivor raised an alarm")

func (h *hints) expectsAlarm(c fleet.Cluster) bool { return h.survey(c).ExpectsAlarm() }

// awaitAlarm reports whether the alarm came.
func (w *worker) awaitAlarm(ctx context.Context, c fleet.Cluster) bool {
	for tick := time.Tick(recheckEvery); !w.o.hints.hurried(c); {
		if !w.o.hints.expectsAlarm(c) || ctx.Err() != nil {
			return false
		}
		w.o.crew.turns.noteHurry()
		select {
		case <-w.news:
		case <-tick:
		}
	}
	return true
}

// recheckEvery is how often a look asks again whether it is in a hurry. News of the cluster's own
// volumes wakes it at once, but a keeper's silence does not.
const recheckEvery = 100 * time.Millisecond

func (h *hints) hurried(c fleet.Cluster) bool { return h.survey(c).Hurried() }

// waits are what a look gives up once it is in a hurry.
type waits struct {
	// proof ends the wait for a commit, which a member that has raised its alarm, or is stalled, can't give.
	proof    context.Context
	endProof context.CancelFunc
	// machines ends the calls to each machine.
	machines map[fleet.MachineID][]context.CancelFunc
}

func newWaits(ctx context.Context) *waits {
	w := &waits{machines: map[fleet.MachineID][]context.CancelFunc{}}
	w.proof, w.endProof = context.WithCancel(ctx)
	return w
}

// on returns the context for calls to a machine. All are made before the first check.
func (ws *waits) on(ctx context.Context, machine fleet.MachineID) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	ws.machines[machine] = append(ws.machines[machine], cancel)
	return ctx
}

func (ws *waits) end() {
	ws.endProof()
	for machine := range ws.machines {
		ws.giveUp(machine)
	}
}

func (ws *waits) giveUp(machine fleet.MachineID) {
	for _, cancel := range ws.machines[machine] {
		cancel()
	}
}

// cutShort ends the waits that are no use, and reports whether the look is in a hurry.
func (ws *waits) cutShort(h *hints, c fleet.Cluster) bool {
	hurried := h.hurried(c)
	if hurried {
		ws.cut(h, c)
	}
	return hurried
}

func (ws *waits) cut(h *hints, c fleet.Cluster) {
	if c.Phase == fleet.Open {
		ws.endProof()
	}
	for machine := range ws.machines {
		if h.sighting(machine, "").State >= detect.Suspect {
			ws.giveUp(machine)
		}
	}
}

// await returns when the look is done, and reports whether it was cut short.
func (w *worker) await(c fleet.Cluster, ws *waits, done <-chan struct{}) (hurried bool) {
	for tick := time.Tick(recheckEvery); ; {
		select {
		case <-done:
			return hurried
		case <-w.news:
		case <-tick:
		}
		hurried = ws.cutShort(w.o.hints, c) || hurried
	}
}
