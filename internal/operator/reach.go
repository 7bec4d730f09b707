package operator

import (
	"slices"
	"time"

	"requorum/internal/fleet"
)

const (
	// vouchTrusted is how long another replica's word on a machine counts.
	vouchTrusted = 3 * time.Second
	// cutOffAfter is how long a live machine must leave every direct request unanswered before this
	// replica takes the fault for its own.
	cutOffAfter = 3 * time.Second
	// silentTurns is how many heartbeats it takes to ask about every silent machine.
	silentTurns = 10
)

// reach is what tells a dead machine from one that only this replica is cut off from.
type reach struct {
	// vouched is the latest time at which another replica heard the machine.
	vouched time.Time
	// unanswered is when direct requests began to fail; zero once one is answered.
	unanswered time.Time
	// refused is set if the last one failed over a certificate.
	refused bool
	// cutOff is outOfReach as of the last sweep.
	cutOff bool
}

// vouchedFor reports whether another replica has lately heard the machine, after this one stopped
// hearing it. All replicas lose a machine that dies within one report of each other, so this never
// delays a real recovery.
func (m *report) vouchedFor() bool {
	return m.vouched.After(m.heard.Add(overdue)) && time.Since(m.vouched) < vouchTrusted
}

// outOfReach reports whether the machine is alive, and this replica can't give it commands. The
// allowance keeps one that is only short of CPU from passing its share to others that are too.
func (m *report) outOfReach(allowance time.Duration) bool {
	alive := m.heard.After(m.unanswered) || m.vouchedFor()
	return !m.silent && !m.unanswered.IsZero() && (m.refused || alive && time.Since(m.unanswered) > cutOffAfter+allowance)
}

// noteUnanswered has a machine probed until it answers, even if its reports arrive.
func (h *hints) noteUnanswered(id fleet.MachineID) {
	m := h.reportOf(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unanswered.IsZero() {
		m.unanswered = time.Now()
	}
}

// missed has the machines whose reports are overdue.
type missed struct{ late, silent []fleet.MachineID }

// missed lists the machines to ask the other replicas about, at a heartbeat. Word of a late one may
// keep it from being called silent, and is urgent. The silent may be a whole zone, and take turns.
func (h *hints) missed(beat int) []fleet.MachineID {
	m, share := h.late.Load(), beat%silentTurns
	return slices.Concat(m.late, m.silent[len(m.silent)*share/silentTurns:len(m.silent)*(share+1)/silentTurns])
}

// vouch says how long ago this replica heard each of the machines, leaving out those long quiet.
func (h *hints) vouch(ids []fleet.MachineID) map[fleet.MachineID]time.Duration {
	ages, now := map[fleet.MachineID]time.Duration{}, time.Now()
	for _, id := range ids {
		if m := h.find(id); m != nil {
			m.mu.Lock()
			if age := max(0, now.Sub(m.heard)); age < vouchTrusted {
				ages[id] = age
			}
			m.mu.Unlock()
		}
	}
	return ages
}

// takeWord records another replica's answer to a question that was sent at the time asked.
// Where reports are further apart, its word must be that much later to count.
func (h *hints) takeWord(asked time.Time, ages map[fleet.MachineID]time.Duration) {
	for id, age := range ages {
		m, at := h.reportOf(id), asked.Add(-age-h.skipped())
		m.mu.Lock()
		if at.After(m.vouched) {
			m.vouched = at
		}
		m.mu.Unlock()
	}
}

// cutOffFrom counts the live machines that this replica can't reach.
func (h *hints) cutOffFrom() int { return h.picture.Load().cutOff }
