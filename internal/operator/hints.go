package operator

import (
	"maps"
	"slices"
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

	// late has the machines that were, at the last sweep. It is replaced, never changed.
	late atomic.Pointer[missed]
	// newcomer is the stamp of when a machine was last heard for the first time.
	newcomer atomic.Int64
	// probes counts those under way.
	probes atomic.Int64
	// alarms is how late the reports of live machines have lately been.
	alarms falseAlarms
	// These are the sweep's own. safeUntil is when each machine of that picture can next be overdue.
	swept     time.Time
	sweptIn   *picture
	safeUntil []time.Time

	// mu guards only the map. With one lock for all of its machines, a busy operator's goroutines
	// queue behind whichever of them is waiting for a processor.
	mu      sync.RWMutex
	reports map[fleet.MachineID]*report
}

// report is the sum of one machine's reports.
type report struct {
	mu      sync.Mutex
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
	h.late.Store(new(missed))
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
	return h.takeAfter(id, r, recent, maxAllowance)
}

// takeAfter is take for a report that counts as no later than longestGap.
func (h *hints) takeAfter(id fleet.MachineID, r api.Report, recent bool, longestGap time.Duration) bool {
	var changed []fleet.VolumeID
	m := h.reportOf(id)
	m.mu.Lock()
	current := recent && (r.Full || m.volumes != nil)
	if current {
		if gap := min(h.age(m), longestGap); m.heard.IsZero() {
			h.newcomer.Store(h.stamp())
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
		h.takeFloors(m, r)
	}
	m.mu.Unlock()
	for _, v := range changed {
		h.o.crew.wake(v.Cluster())
	}
	return current
}

func (h *hints) takeFloors(m *report, r api.Report) {
	for _, v := range r.Volumes {
		if was := m.volumes[v.Volume]; was != nil && was.UID == v.UID && was.Member == v.Member {
			was.floor = h.floors.raise(was.floor, v.UID, v.Member, v.Floor)
		} else {
			h.floors.raise(nil, v.UID, v.Member, v.Floor)
			h.show(v)
		}
	}
}

func (h *hints) show(v api.VolumeHint) {
	if v.Member != 0 {
		h.observe(fleet.Identity{UID: v.UID, Volume: v.Volume, Member: v.Member})
	}
}

// showAll is for a ledger that may have gone back in time since it was last shown them.
func (h *hints) showAll() {
	h.mu.RLock()
	all := slices.Collect(maps.Values(h.reports))
	h.mu.RUnlock()
	for _, m := range all {
		m.mu.Lock()
		for _, v := range m.volumes {
			h.show(v.VolumeHint)
		}
		m.mu.Unlock()
	}
}

// find returns nil for a machine that was never listed or heard.
func (h *hints) find(id fleet.MachineID) *report {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.reports[id]
}

func (h *hints) reportOf(id fleet.MachineID) *report {
	if m := h.find(id); m != nil {
		return m
	}
	h.mu.Lock()
	defer h.mu.Unlock()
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
