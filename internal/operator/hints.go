package operator

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/plan"
	"requorum/internal/rpc"
)

// maxReportAge is the oldest that a report can be and still say what is happening now.
const maxReportAge = 2 * time.Second

// hints is what the agents have reported. It says where to look, and never permits a step.
type hints struct {
	o     *Operator
	began time.Time
	// observe is told of every member on any disk.
	observe func(fleet.Identity)
	// machines is the latest picture of the fleet for the planner. It is replaced, never changed.
	machines atomic.Pointer[map[fleet.MachineID]plan.Machine]

	mu      sync.RWMutex
	reports map[fleet.MachineID]*report
	floors  map[fleet.ClusterUID]fleet.Floors
	// alarms is how late the reports of live machines have lately been.
	alarms falseAlarms
}

// report is the sum of one machine's reports.
type report struct {
	volumes map[fleet.VolumeID]api.VolumeHint // nil until a full report has come
	// heard is a time at which volumes was true, or later.
	heard time.Time
	// late is set while its reports are overdue and it has not answered a direct request; silent
	// once such a request has gone unanswered.
	late, silent bool
	probing      bool
	probed       time.Time
	reach
}

func newHints(o *Operator, observe func(fleet.Identity)) *hints {
	h := &hints{o: o, observe: observe, began: time.Now(), reports: map[fleet.MachineID]*report{}, floors: map[fleet.ClusterUID]fleet.Floors{}}
	h.machines.Store(new(map[fleet.MachineID]plan.Machine))
	return h
}

// stamp is a steady clock's reading that no other run of the operator is likely to give.
func (h *hints) stamp() int64 { return h.began.UnixNano() + int64(time.Since(h.began)) }

func (h *hints) receive(ctx context.Context, r api.Report) (api.ReportAck, error) {
	age := time.Duration(h.stamp() - r.Echo)
	current := h.take(fleet.MachineID(rpc.Caller(ctx).Name), r, age >= 0 && age < maxReportAge)
	return api.ReportAck{Stamp: h.stamp(), WantFull: !current}, nil
}

// take records a report, and says whether the machine's picture is now current. A floor is true
// however late it comes.
func (h *hints) take(id fleet.MachineID, r api.Report, recent bool) bool {
	var changed []fleet.VolumeID
	h.mu.Lock()
	m := h.reportOf(id)
	for _, v := range r.Volumes {
		if v.Member != 0 {
			h.raise(v.UID, v.Member, v.Floor)
			h.observe(fleet.Identity{UID: v.UID, Volume: v.Volume, Member: v.Member})
		}
	}
	current := recent && (r.Full || m.volumes != nil)
	if current {
		if !m.heard.IsZero() && !m.silent {
			h.alarms.note(h.age(m))
		}
		changed = m.update(r)
	}
	h.mu.Unlock()
	for _, v := range changed {
		h.o.crew.wake(v.Cluster())
	}
	return current
}

func (h *hints) reportOf(id fleet.MachineID) *report {
	if h.reports[id] == nil {
		h.reports[id] = &report{}
	}
	return h.reports[id]
}

// update applies a report, and returns the volumes whose news is worth a look.
func (m *report) update(r api.Report) (changed []fleet.VolumeID) {
	old := m.volumes
	if r.Full {
		m.volumes = make(map[fleet.VolumeID]api.VolumeHint, len(r.Volumes))
	}
	for _, v := range r.Volumes {
		if was := old[v.Volume]; gist(was) != gist(v) {
			changed = append(changed, v.Volume)
		}
		m.volumes[v.Volume] = v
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

// gist is a hint without the figures that change all the time.
func gist(v api.VolumeHint) api.VolumeHint {
	v.Floor, v.Bytes, v.Latency = fleet.Floor{}, 0, min(v.Latency, plan.SlowLeader).Truncate(plan.SlowLeader)
	return v
}

func (h *hints) raise(uid fleet.ClusterUID, id fleet.MemberID, floor fleet.Floor) {
	if h.floors[uid] == nil {
		h.floors[uid] = fleet.Floors{}
	}
	h.floors[uid][id] = h.floors[uid][id].Merge(floor)
}

func (h *hints) mergeFloors(uid fleet.ClusterUID, floors fleet.Floors) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, floor := range floors {
		h.raise(uid, id, floor)
	}
}

func (h *hints) floorsOf(uid fleet.ClusterUID) fleet.Floors {
	h.mu.RLock()
	defer h.mu.RUnlock()
	floors := fleet.Floors{}
	maps.Copy(floors, h.floors[uid])
	return floors
}

// pruneFloors drops the floors of generations before the one that last opened.
func (h *hints) pruneFloors(c fleet.Cluster) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.floors[c.UID], func(id fleet.MemberID, _ fleet.Floor) bool { return id.Generation() < c.Opened })
}

func (h *hints) forgetFloors(uid fleet.ClusterUID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.floors, uid)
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
	m := h.reports[id]
	if m == nil {
		return sighting{}
	}
	return sighting{VolumeHint: m.volumes[v], Known: m.volumes != nil && !m.late, Silent: m.silent, Suspect: m.late && m.volumes != nil && h.age(m) > h.alarms.allowance(), Age: h.age(m)}
}

func (h *hints) age(m *report) time.Duration {
	if m.heard.IsZero() {
		return time.Since(h.began)
	}
	return time.Since(m.heard)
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
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		seen := h.sighting(m.Machine, m.Volume)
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
