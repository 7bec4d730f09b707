package detect

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// It takes silentTurns heartbeats to ask about every silent machine, and one for each lateAtOnce that are late.
const silentTurns, lateAtOnce = 10, 400

// missed has the machines whose reports a sweep missed. It is replaced, never changed.
type missed struct{ late, silent []fleet.MachineID }

func (m *missed) add(id fleet.MachineID, s State) {
	if s == Silent {
		m.silent = append(m.silent, id)
	} else if s >= Late {
		m.late = append(m.late, id)
	}
}

// Missed lists the machines to ask another operator about, at the heartbeat with that number. Word of a late one may
// keep it from being called silent, and is urgent. The silent may be a whole zone, and take turns.
func (j *Judge) Missed(beat int) []fleet.MachineID {
	m := j.missed.Load()
	share := func(all []fleet.MachineID, turns int) []fleet.MachineID {
		return all[len(all)*(beat%turns)/turns : len(all)*(beat%turns+1)/turns]
	}
	return slices.Concat(share(m.late, 1+len(m.late)/lateAtOnce), share(m.silent, silentTurns))
}

// Vouch says how long ago this judge heard each of the machines, leaving out those long quiet.
func (j *Judge) Vouch(ids []fleet.MachineID, now time.Time) map[fleet.MachineID]time.Duration {
	ages := map[fleet.MachineID]time.Duration{}
	for _, id := range ids {
		if m := j.find(id); m != nil {
			m.Lock()
			if age := max(0, now.Sub(m.heard)); age < Grace {
				ages[id] = age
			}
			m.Unlock()
		}
	}
	return ages
}

// TakeWord takes what another judge vouched, in answer to a question that was sent at the time asked.
// Where reports are sparse, its word must be that much later to count.
func (j *Judge) TakeWord(asked time.Time, ages map[fleet.MachineID]time.Duration) {
	for id, age := range ages {
		m, at := j.entry(id), asked.Add(-age-j.Timing().skipped())
		m.Lock()
		if at.After(m.vouched) {
			m.vouched = at
		}
		m.Unlock()
	}
}
