package operator

import (
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/plan"
)

// sighting is the last word of one volume.
type sighting struct {
	api.VolumeHint
	// Known is false if the machine has not reported, or is overdue.
	Known, Silent bool
	// Suspect is set if it is overdue, and reports have been arriving in good time until now.
	Suspect bool
	Age     time.Duration
}

func (h *hints) sighting(id fleet.MachineID, v fleet.VolumeID) sighting {
	return h.sightingAt(time.Now(), id, v)
}

func (h *hints) sightingAt(now time.Time, id fleet.MachineID, v fleet.VolumeID) (s sighting) {
	m := h.find(id)
	if m == nil {
		return s
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if last := m.volumes[v]; last != nil {
		s.VolumeHint = last.VolumeHint
	}
	s.Known, s.Silent, s.Age = m.volumes != nil && !m.late, m.silent, h.ageAt(now, m)
	s.Suspect = m.late && m.volumes != nil && s.Age > h.alarms.allowance()
	return s
}

func (h *hints) age(m *report) time.Duration { return h.ageAt(time.Now(), m) }

func (h *hints) ageAt(now time.Time, m *report) time.Duration {
	if m.heard.IsZero() {
		return now.Sub(h.began)
	}
	return now.Sub(m.heard)
}

// survey is what the hints say of a cluster.
type survey struct {
	voters, serving, unknown int
	// absent counts the voters that are known not to run, or whose machines seem to have just died.
	absent int
	// silent counts those of them whose machines are silent.
	silent int
	// barred counts the serving voters that answer no client, or should not.
	barred int
	// ailing is set if the leader is slow, or a voter lags, has restarted unseen or has missed a ruling.
	ailing bool
	// mistuned is set if a voter runs with another tuning than the spec's.
	mistuned bool
	age      time.Duration
	noSpace  bool
}

// down reports whether the hints fail to show a quorum.
func (s survey) down() bool { return s.serving < fleet.Majority(s.voters) }

// stricken reports whether too few voters are left to elect a leader. Most clusters that are down
// after a fault are only holding an election, and a look at each of them would crowd out these.
func (s survey) stricken() bool { return s.voters-s.absent < fleet.Majority(s.voters) }

func (h *hints) survey(c fleet.Cluster) (s survey) {
	now := time.Now()
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		seen := h.sightingAt(now, m.Machine, m.Volume)
		s.voters++
		if !seen.Silent {
			s.age = max(s.age, seen.Age)
		}
		if seen.Known && seen.Serving && seen.Member == m.ID {
			s.serving++
			bars := c.Ruling(m).Bars()
			if s.ailing = s.ailing || seen.Barred != bars; seen.Barred || bars {
				s.barred++
			}
		} else if !seen.Known && !seen.Silent {
			s.unknown++
		}
		if seen.Silent || seen.Suspect || seen.Known && (!seen.Running || seen.Member != m.ID) {
			s.absent++
		}
		s.noSpace = s.noSpace || seen.Known && seen.Serving && seen.NoSpace
		if seen.Silent {
			s.silent++
		}
		if seen.Known && seen.Member == m.ID {
			s.ailing = s.ailing || seen.Leads && seen.Latency >= plan.SlowLeader || seen.Lagging || seen.Floor.Starts > m.Starts
			s.mistuned = s.mistuned || seen.Serving && seen.Tuning != c.Spec.Tuning
		}
	}
	return s
}
