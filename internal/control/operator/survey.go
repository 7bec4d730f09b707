package operator

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// sighting is the last word of one volume.
type sighting struct {
	api.VolumeHint
	// Known is false if the machine has not reported, or is overdue.
	Known, Silent bool
	// Suspect is set if it is overdue, and reports have been arriving in good time until now.
	Suspect bool
	// Overdue is set if the planner's picture has it as silent or suspect.
	Overdue bool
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
	s.Known, s.Silent, s.Age = m.volumes != nil && !m.Late, m.Silent, m.Age(now, h.began)
	s.Overdue = m.Silent || m.Suspect && h.machine(id).Suspect
	s.Suspect = m.Late && m.volumes != nil && s.Age > h.allowance()
	return s
}

// survey is what the hints say of a cluster.
type survey struct {
	// These are as in the leader's api.VolumeHint.
	unarchived, archiveGap   bool
	archivedAt               api.Stamp
	voters, serving, unknown int
	// sick counts the serving voters that are too slow to be of use, and hung those that take no write: they seem to have stopped, or are out of mirror.
	sick, hung int
	// absent counts the voters that are known not to run, or whose machines seem to have just died.
	absent int
	// silent counts those of them whose machines are silent.
	silent int
	// overdue counts the voters whose machines no replica hears, however late this one hears the others.
	overdue int
	// unheard is how long the last of those to go quiet has been. running counts the others that have a process.
	unheard time.Duration
	running int
	// These are set if any voter says so.
	alarm, frozen, stalled bool
	// halted is set if one that is stalled had booted.
	halted bool
	// barred is set if a voter answers no client because the copies differ.
	barred bool
	// ailing is set if the leader is slow, or a voter is sick, lags or has restarted unseen, or the record disagrees with the alarm
	// or with the voters' bound on leases.
	ailing bool
	// mistuned is set if a voter runs with another tuning than the spec's, or should be defragmented.
	mistuned bool
	// outdated counts those that run an earlier program.
	outdated int
	age      time.Duration
	noSpace  bool
	tight    bool
}

// down reports whether the hints fail to show a quorum.
func (s survey) down() bool { return s.serving < fleet.Majority(s.voters) }

// mayServe reports whether voters of which there is no word could make up a quorum. Those on silent
// machines count while another still hears a majority, since only their agents may have hung.
func (s survey) mayServe() bool {
	unheard := s.unknown
	if s.serving > 0 && !s.alarm {
		unheard += s.silent
	}
	return s.serving+unheard >= fleet.Majority(s.voters)
}

// stricken reports whether too few voters are left to elect a leader. Most clusters that are down
// after a fault are only holding an election, and a look at each of them would crowd out these.
func (s survey) stricken() bool {
	most := s.voters - fleet.Majority(s.voters)
	return s.absent > most || s.alarm && s.overdue > most
}

func (h *hints) survey(c fleet.Cluster) (s survey) {
	now, bounded := time.Now(), 0
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		seen := h.sightingAt(now, m.Machine, m.Volume)
		s.voters++
		if seen.Overdue {
			s.overdue++
			if s.overdue == 1 || seen.Age < s.unheard {
				s.unheard = seen.Age
			}
		} else if seen.Known && seen.Identity() == c.Identity(m) {
			if seen.Running {
				s.running++
			}
			s.alarm, s.frozen, s.stalled = s.alarm || seen.Alarm, s.frozen || seen.Frozen, s.stalled || seen.Stalled
			s.halted = s.halted || seen.Stalled && !seen.Starting
		}
		if !seen.Silent {
			s.age = max(s.age, seen.Age)
		}
		if seen.Known && seen.Serving && seen.Member == m.ID {
			s.serving++
			if seen.Latency >= message.SickAfter {
				s.sick++
			}
			if seen.Latency >= message.HungAfter || seen.OutOfMirror {
				s.hung++
			}
			s.barred = s.barred || seen.Barred
		} else if !seen.Known && !seen.Silent {
			s.unknown++
		}
		if seen.Silent || seen.Suspect || seen.Known && (!seen.Running || seen.Member != m.ID) {
			s.absent++
		}
		if seen.Known && seen.Serving && seen.Unarchived {
			s.unarchived, s.archivedAt, s.archiveGap = true, seen.ArchivedAt, seen.ArchiveGap
		}
		s.noSpace = s.noSpace || seen.Known && seen.Serving && seen.NoSpace
		s.tight = s.tight || seen.Known && seen.Serving && seen.Tight
		if seen.Known && seen.Serving && seen.LeaseBound != 0 {
			bounded++
			s.ailing = s.ailing || c.LeaseBound.Known && seen.LeaseBound > c.LeaseBound.Longest
		}
		if seen.Silent {
			s.silent++
		}
		if seen.Known && seen.Member == m.ID {
			s.ailing = s.ailing || seen.Leads && seen.Latency >= plan.SlowLeader || seen.Lagging || seen.Floor.Starts > m.Starts
			s.mistuned = s.mistuned || seen.Serving && (seen.Tuning != c.Spec.Tuning || seen.Bloated)
			if seen.Tuning.Outdated {
				s.outdated++
			}
		}
	}
	s.ailing = s.ailing || s.sick > 0 || s.barred != (c.Dispute != "") || bounded > 0 && bounded == s.voters && !c.LeaseBound.Known
	return s
}
