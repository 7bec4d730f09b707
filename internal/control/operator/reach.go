package operator

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/liveness"
)

// It takes silentTurns heartbeats to ask about every silent machine, and one for each lateAtOnce that are late.
const silentTurns, lateAtOnce = 10, 400

// noteUnanswered has a machine probed until it answers, even if its reports arrive.
func (h *hints) noteUnanswered(id fleet.MachineID) {
	m := h.reportOf(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Unanswered(time.Now())
}

// missed has the machines whose reports are overdue.
type missed struct{ late, silent []fleet.MachineID }

// missed lists the machines to ask the other replicas about, at a heartbeat. Word of a late one may
// keep it from being called silent, and is urgent. The silent may be a whole zone, and take turns.
func (h *hints) missed(beat int) []fleet.MachineID {
	m := h.late.Load()
	share := func(all []fleet.MachineID, turns int) []fleet.MachineID {
		return all[len(all)*(beat%turns)/turns : len(all)*(beat%turns+1)/turns]
	}
	return slices.Concat(share(m.late, 1+len(m.late)/lateAtOnce), share(m.silent, silentTurns))
}

// vouch says how long ago this replica heard each of the machines, leaving out those long quiet.
func (h *hints) vouch(ids []fleet.MachineID) map[fleet.MachineID]time.Duration {
	ages, now := map[fleet.MachineID]time.Duration{}, time.Now()
	for _, id := range ids {
		if m := h.find(id); m != nil {
			m.mu.Lock()
			if age := max(0, now.Sub(m.Heard)); age < liveness.VouchTrusted {
				ages[id] = age
			}
			m.mu.Unlock()
		}
	}
	return ages
}

// takeWord records another replica's answer to a question that was sent at the time asked.
func (h *hints) takeWord(asked time.Time, ages map[fleet.MachineID]time.Duration) {
	for id, age := range ages {
		m := h.reportOf(id)
		m.mu.Lock()
		m.Vouch(asked.Add(-age), h.timing())
		m.mu.Unlock()
	}
}

// cutOffFrom counts the live machines that this replica can't reach.
func (h *hints) cutOffFrom() int { return h.picture.Load().cutOff }

// whileHeard returns a context that ends when the machine is published as silent.
func (h *hints) whileHeard(id fleet.MachineID) context.Context {
	m := h.reportOf(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.heard == nil {
		m.heard, m.endHeard = context.WithCancel(context.Background())
	}
	return m.heard
}
