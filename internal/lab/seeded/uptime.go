package seeded

import (
	"time"

	"requorum/internal/core/fleet"
)

// ownClock is a machine's clock. It runs fast or slow, and may stand still through a pause.
type ownClock struct {
	rate float64
	// While there are stops, it has stood still since stoppedAt. It had done so for stood before that.
	stops            int
	stoppedAt, stood time.Duration
}

func (m *machine) uptime() fleet.Uptime {
	now := m.w.now
	if m.stops > 0 {
		now = m.stoppedAt
	}
	return fleet.Uptime(float64(now-m.stood) * m.rate)
}

func (m *machine) stopClock() (restart func()) {
	if m.stops++; m.stops == 1 {
		m.stoppedAt = m.w.now
	}
	return func() {
		if m.stops--; m.stops > 0 {
			return
		}
		m.stood += m.w.now - m.stoppedAt
		for _, p := range m.processes() {
			p.campaignAt += m.w.now - max(m.stoppedAt, p.born)
		}
	}
}

// suspend pauses whole machines, and where the platform allows it, their clocks.
func (w *world) suspend(machines []*machine) (resume func()) {
	var undo []func()
	if w.mix.clocks == fleet.ClocksMayStop {
		w.count("clocks stopped")
		for _, m := range machines {
			undo = append(undo, m.stopClock())
		}
	}
	return all(append(undo, w.pause(actorsOn(machines)...))...)
}
