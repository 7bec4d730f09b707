package operator

import (
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/plan"
)

// maxReportAge is the oldest that a report can be and still say what is happening now.
const maxReportAge = 2 * time.Second

// hints is what the agents have reported. It says where to look, and never permits a step.
type hints struct {
	o     *Operator
	began time.Time
	// observe is told of every member on any disk, whenever there is news of it.
	observe func(fleet.Identity)
	picture atomic.Pointer[picture]
	// large is set for good once the agents are asked for half as many reports.
	large  atomic.Bool
	floors floors

	mu      sync.RWMutex
	reports map[fleet.MachineID]*report
	// late has the machines that were, at the last sweep. It is replaced, never changed.
	late []fleet.MachineID
	// swept is the time of that sweep, and newcomer when a machine was last heard for the first time.
	swept, newcomer time.Time
	// probes counts those under way.
	probes int
	// alarms is how late the reports of live machines have lately been.
	alarms falseAlarms
}

// report is the sum of one machine's reports.
type report struct {
	volumes map[fleet.VolumeID]*held // nil until a full report has come
	// heard is a time at which volumes was true, or later.
	heard time.Time
	// late is set while its reports are overdue and it has not answered a direct request; silent
	// once such a request has gone unanswered.
	late, silent bool
	probing      bool
	probed       time.Time
	reach
}

// held is the last hint of a volume, and a short way to its member's floor.
type held struct {
	api.VolumeHint
	floor *floor
}

func newHints(o *Operator, observe func(fleet.Identity)) *hints {
	h := &hints{o: o, observe: observe, began: time.Now(), reports: map[fleet.MachineID]*report{}}
	h.picture.Store(new(picture))
	return h
}

// stamp is a steady clock's reading that no other run of the operator is likely to give.
func (h *hints) stamp() int64 { return h.began.UnixNano() + int64(time.Since(h.began)) }

func (h *hints) receive(from fleet.MachineID, r api.Report) api.ReportAck {
	age := time.Duration(h.stamp() - r.Echo)
	current := h.take(from, r, age >= 0 && age < maxReportAge)
	return api.ReportAck{Stamp: h.stamp(), WantFull: !current, Rest: h.large.Load()}
}

// take records a report, and says whether the machine's picture is now current. A floor is true
// however late it comes.
func (h *hints) take(id fleet.MachineID, r api.Report, recent bool) bool {
	var changed []fleet.VolumeID
	h.mu.Lock()
	m := h.reportOf(id)
	current := recent && (r.Full || m.volumes != nil)
	if current {
		if gap := h.age(m); m.heard.IsZero() {
			h.newcomer = time.Now()
		} else if !m.silent && gap > h.overdue() {
			h.alarms.note(gap)
		}
		changed = m.update(r, &h.floors)
		for _, id := range changed {
			if v := m.volumes[id]; v != nil {
				h.show(v.VolumeHint)
			}
		}
	} else {
		for _, v := range r.Volumes {
			h.floors.raise(nil, v.UID, v.Member, v.Floor)
			h.show(v)
		}
	}
	h.mu.Unlock()
	for _, v := range changed {
		h.o.crew.wake(v.Cluster())
	}
	return current
}

func (h *hints) show(v api.VolumeHint) {
	if v.Member != 0 {
		h.observe(fleet.Identity{UID: v.UID, Volume: v.Volume, Member: v.Member})
	}
}

// showAll is for a ledger that may have gone back in time since it was last shown them.
func (h *hints) showAll() {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, m := range h.reports {
		for _, v := range m.volumes {
			h.show(v.VolumeHint)
		}
	}
}

func (h *hints) reportOf(id fleet.MachineID) *report {
	if h.reports[id] == nil {
		h.reports[id] = &report{}
		h.large.Store(len(h.reports) > largeFleet)
	}
	return h.reports[id]
}

// update applies a report, and returns the volumes whose news is worth a look.
func (m *report) update(r api.Report, floors *floors) (changed []fleet.VolumeID) {
	old := m.volumes
	if r.Full {
		m.volumes = make(map[fleet.VolumeID]*held, len(r.Volumes))
	}
	for _, v := range r.Volumes {
		was := old[v.Volume]
		news := was == nil || gist(was.VolumeHint) != gist(v)
		if news {
			was, changed = &held{VolumeHint: v}, append(changed, v.Volume)
		}
		if news || r.Full {
			m.volumes[v.Volume] = was
		}
		was.Floor, was.Bytes, was.Latency = v.Floor, v.Bytes, v.Latency
		was.floor = floors.raise(was.floor, v.UID, v.Member, v.Floor)
	}
	for _, v := range r.Gone {
		delete(m.volumes, v)
	}
	if r.Full {
		for v := range old {
			if _, still := m.volumes[v]; !still {
				changed = append(changed, v)
			}
		}
	}
	m.heard = time.Now()
	return append(changed, r.Gone...)
}

// gist also keeps whether the member is slow.
func gist(v api.VolumeHint) api.VolumeHint {
	g := v.Gist()
	g.Latency = min(v.Latency, plan.SlowLeader).Truncate(plan.SlowLeader)
	return g
}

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
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.sightingAt(time.Now(), id, v)
}

// sightingAt needs h.mu.
func (h *hints) sightingAt(now time.Time, id fleet.MachineID, v fleet.VolumeID) (s sighting) {
	m := h.reports[id]
	if m == nil {
		return s
	}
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
	// ailing is set if the leader is slow, or a voter lags or has restarted unseen.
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
	h.mu.RLock()
	defer h.mu.RUnlock()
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
