package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// A look at a cluster that has lost its majority begins as soon as the reports are overdue. It reads the
// survivors, the floors and the record, asks nothing of the overdue, and ends with a survivor's alarm.
// Any other look stops waiting for overdue machines once the hints say what it would learn.

// alarmWithin is how long the lost machines may have been quiet before the alarm is given up on.
const alarmWithin = message.AlarmAfter + 3*api.ReportEvery

// errNoAlarm voids a look that left out too much to be acted on without one.
var errNoAlarm = errors.New("no survivor raised an alarm")

// expectsAlarm reports whether a majority's machines have just gone quiet, and a voter runs elsewhere.
func (h *hints) expectsAlarm(c fleet.Cluster) bool {
	s := h.survey(c)
	return c.Phase == fleet.Open && s.overdue > s.voters-fleet.Majority(s.voters) && s.running > 0 && s.unheard < alarmWithin
}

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

// hurried reports whether the hints already say what a look would learn by waiting for overdue machines.
func (h *hints) hurried(c fleet.Cluster) bool {
	if c.Phase == fleet.Opening {
		return c.Origin.Hot
	}
	s := h.survey(c)
	if c.Phase == fleet.Closing {
		return s.alarm || s.frozen
	}
	if s.stricken() {
		return s.alarm
	}
	// A start that waits is no reason: its mirror is released only by the proof that a hurry would end.
	return s.halted && slices.ContainsFunc(c.Mirrors, func(m fleet.Mirror) bool {
		return m.Awaited() && m.Of.Generation() == c.Generation && h.sighting(m.Keeper, "").Overdue
	})
}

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
		if h.sighting(machine, "").Overdue {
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
