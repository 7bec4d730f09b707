package operator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// maxReportAge is the oldest that a report can be and still say what is happening now.
const maxReportAge = 2 * time.Second

// hints is what the agents have reported. It says where to look, and never permits a step.
type hints struct {
	o     *Operator
	began time.Time
	// observe is told of every member on any disk, whenever there is news of it.
	observe func(fleet.Identity)
	custody custody
	picture atomic.Pointer[picture]
	floors  floors
	judge   *detect.Judge
	strains strains
	// archived outlasts the hints that it came in.
	archived archiveEnds
	// withExits has the report of each machine on which a member has ever exited, by its ID. They are few.
	withExits sync.Map
	// everUnarchived has the name of each cluster whose archive has ever been reported late or broken.
	everUnarchived sync.Map
	// probes counts those under way.
	probes atomic.Int64

	// mu guards only the map, so that no report waits for another machine's.
	mu      sync.RWMutex
	reports map[fleet.MachineID]*report
}

// report is the sum of one machine's reports.
type report struct {
	id fleet.MachineID
	// uncredited is set if any of its hints waits for word that the machine has that volume.
	uncredited atomic.Bool

	mu      sync.Mutex
	volumes map[fleet.VolumeID]*held // nil until a full report has come
	// unanswered is how its last probe failed.
	unanswered error
	// heard, if set, ends when the machine is next published as silent.
	heard    context.Context
	endHeard context.CancelFunc
}

// held is the last hint of a volume, and a short way to its member's floor and its archive's end.
type held struct {
	api.VolumeHint
	floor *floor
	end   *archiveEnd
	// archived is the last Archived that was taken note of.
	archived fleet.Index
	// credited is set once the machine was known to have the volume.
	credited bool
	// followed is set if the hint before it was of the same member.
	followed bool
}

func newHints(o *Operator, observe func(fleet.Identity)) *hints {
	h := &hints{o: o, custody: o, observe: observe, began: time.Now(), reports: map[fleet.MachineID]*report{}}
	h.picture.Store(new(picture))
	h.judge = detect.NewJudge(detect.Timing{SilentAfter: o.SuspectAfter}, h.began)
	return h
}

// stamp is a steady clock's reading that no other run of the operator is likely to give.
func (h *hints) stamp() int64 { return h.began.UnixNano() + int64(time.Since(h.began)) }

func (h *hints) receive(from fleet.MachineID, r api.Report) api.ReportAck {
	age := time.Duration(h.stamp() - r.Echo)
	current := h.take(from, r, age >= 0 && age < maxReportAge)
	return api.ReportAck{Stamp: h.stamp(), Run: h.began.UnixNano(), WantFull: !current, Rest: h.timing().Sparse, Sick: unfitForClients(h.machine(from).Health)}
}

// take records a report, and says whether the machine's picture is now current. A floor is true
// however late it comes.
func (h *hints) take(id fleet.MachineID, r api.Report, recent bool) bool {
	current := h.takeHints(id, r, recent)
	if current {
		h.judge.Heard(id, time.Now())
	}
	return current
}

// takeHints is take without a word to the judge.
func (h *hints) takeHints(id fleet.MachineID, r api.Report, recent bool) bool {
	var changed []fleet.VolumeID
	var causes []cause
	m := h.reportOf(id)
	m.mu.Lock()
	current := recent && (r.Full || m.volumes != nil)
	if current {
		changed = h.update(m, r)
		for _, id := range changed {
			v, why := m.volumes[id], reported|grave
			if v != nil {
				h.show(m, v)
				if v.Running && !v.Alarm && !v.Stalled && !r.Full && v.followed {
					why = reported // such as an election, which most of the fleet holds when a zone dies
				}
			}
			causes = append(causes, why)
		}
	} else {
		h.takeFloors(m, r)
	}
	m.mu.Unlock()
	for i, v := range changed {
		h.o.crew.note(v.Cluster(), causes[i])
	}
	return current
}

func (h *hints) takeFloors(m *report, r api.Report) {
	for _, v := range r.Volumes {
		late := succeed(m.volumes[v.Volume], v)
		known := late.credited
		h.credit(m, late)
		if !known {
			h.show(m, late)
		}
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
		h.reports[id] = &report{id: id}
	}
	return h.reports[id]
}

// update applies a report, and returns the volumes whose news is worth a look.
func (h *hints) update(m *report, r api.Report) (changed []fleet.VolumeID) {
	old := m.volumes
	if r.Full {
		m.volumes = make(map[fleet.VolumeID]*held, len(r.Volumes))
	}
	for _, v := range r.Volumes {
		was := old[v.Volume]
		news := was == nil || detect.Gist(was.VolumeHint) != detect.Gist(v)
		if v.Exited {
			h.withExits.Store(m.id, m)
		}
		if news && (v.Unarchived || v.ArchiveGap) {
			h.everUnarchived.Store(v.Volume.Cluster(), true)
		}
		if was != nil && was.Leads && v.Exited {
			go h.o.listener.tellOfExit(h.o.crew.ctx, v.Volume.Cluster())
		}
		if news {
			was, changed = succeed(was, v), append(changed, v.Volume)
		}
		if news || r.Full {
			m.volumes[v.Volume] = was
		}
		was.Floor, was.Bytes, was.Latency, was.Archived = v.Floor, v.Bytes, v.Latency, v.Archived
		h.credit(m, was)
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
	return append(changed, r.Gone...)
}
