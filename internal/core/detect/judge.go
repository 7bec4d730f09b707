package detect

import (
	"sync"        //nolint:depguard // a lock is no I/O, and one around the whole judge would hold up every report
	"sync/atomic" //nolint:depguard // the same
	"time"

	"requorum/internal/core/fleet"
)

const (
	// In a fleet of over LargeFleet machines, reports are sparse.
	LargeFleet = 512
	// gathering is how long after its start a judge may wait for agents that are still making contact.
	gathering = 60 * Timeout
	// AgentFirst is the least time that an agent has to say where its member is, before the member is asked too.
	AgentFirst = Beat / 5
	// longestAnswer is the most that an operator which hears every machine late waits for one.
	longestAnswer = 2 * Timeout
)

// Judge decides for one operator which machines, racks and zones have failed. It takes both a missed report and an unanswered
// probe to call a machine silent, and another operator's word that it has heard the machine since clears it.
// It is safe for concurrent use.
type Judge struct {
	timing Timing
	began  time.Time
	sparse atomic.Bool
	// newcomer is when a machine was last heard for the first time.
	newcomer atomic.Pointer[time.Time]
	lateness atomic.Pointer[lateness]
	missed   atomic.Pointer[missed]
	verdict  atomic.Pointer[Verdict]

	placing sync.Mutex
	places  places

	// listening is taken before any other lock.
	listening sync.Mutex
	beats     beats
	findings  findings
	down      atomic.Pointer[Down]
	agreeing  atomic.Pointer[[]fleet.OperatorID]
	losses    losses
	lost      atomic.Pointer[Lost]

	// mu guards only the map. With one lock for all of its machines, a busy operator's goroutines
	// queue behind whichever of them is waiting for a processor.
	mu       sync.RWMutex
	machines map[fleet.MachineID]*entry

	sweeping sync.Mutex // guards the rest
	swept    time.Time
	// listed has the machines of the last sweep, which spares the next a look-up for each.
	listed []*entry
}

type entry struct {
	id fleet.MachineID
	// These are the sweep's own. shown is the state that it last gave out.
	skipUntil time.Time
	shown     State

	sync.Mutex
	machine
	site fleet.Site
}

// NewJudge returns a judge that has heard nothing.
func NewJudge(t Timing, now time.Time) *Judge {
	j := &Judge{timing: t, began: now, machines: map[fleet.MachineID]*entry{}}
	j.sparse.Store(t.Sparse)
	j.newcomer.Store(new(time.Time))
	j.lateness.Store(new(lateness))
	j.missed.Store(new(missed))
	j.verdict.Store(new(Verdict))
	j.down.Store(new(Down))
	j.lost.Store(new(Lost))
	j.losses.watched, j.losses.habits = map[fleet.MachineID]*absentee{}, map[fleet.MachineID]Habit{}
	j.agreeing.Store(new([]fleet.OperatorID))
	j.findings.others = map[fleet.OperatorID]finding{}
	j.places.met = map[fleet.OperatorID]bool{}
	j.places.zones, j.places.others = map[fleet.Zone]*zonePaths{}, map[fleet.OperatorID]heardView{}
	return j
}

// Timing is the judge's, for a fleet of the size that it has seen.
func (j *Judge) Timing() Timing {
	t := j.timing
	t.Sparse = j.sparse.Load()
	return t
}

// Allowance is how long a machine must go unheard for that to mean anything. It is zero in calm times.
func (j *Judge) Allowance(now time.Time) time.Duration { return j.lateness.Load().allowance(now) }

func (j *Judge) moment(now time.Time) moment {
	return moment{
		Timing: j.Timing(), now: now, began: j.began, allowance: j.Allowance(now), silent: len(j.missed.Load().silent),
		arriving: now.Sub(*j.newcomer.Load()) < Grace && now.Sub(j.began) < gathering,
	}
}

// find returns nil for a machine that was never listed or heard.
func (j *Judge) find(id fleet.MachineID) *entry {
	j.mu.RLock()
	defer j.mu.RUnlock()
	return j.machines[id]
}

func (j *Judge) entry(id fleet.MachineID) *entry {
	if m := j.find(id); m != nil {
		return m
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.machines[id] == nil {
		j.machines[id] = &entry{id: id}
	}
	if len(j.machines) > LargeFleet {
		j.sparse.Store(true)
	}
	return j.machines[id]
}

// Of returns the verdict on a machine. It is zero for one that was never listed or heard.
func (j *Judge) Of(id fleet.MachineID, now time.Time) Standing {
	m := j.find(id)
	if m == nil {
		return Standing{}
	}
	m.Lock()
	defer m.Unlock()
	age, health := m.age(now, j.began), j.Verdict().Of(m.site)
	s := Standing{State: m.state, Age: age, Outlived: max(0, m.fell.Sub(now.Add(-age))), Excused: m.heard.IsZero() || age <= j.Allowance(now), CutOff: m.cutOff && health != Sick, Health: health}
	s.MayStall = m.mayStall(now, max(longestStall+j.Timing().skipped(), j.Allowance(now)))
	if m.state != Heard && m.judged.After(m.heard) {
		s.Judged = now.Sub(m.judged)
	}
	return s
}

// Heard takes a report that says what is happening now.
func (j *Judge) Heard(id fleet.MachineID, now time.Time) {
	m := j.entry(id)
	m.Lock()
	defer m.Unlock()
	j.hear(m, now, maxAllowance)
}

// hear takes a report that counts as no later than longestGap.
func (j *Judge) hear(m *entry, now time.Time, longestGap time.Duration) {
	gap := min(m.age(now, j.began), longestGap)
	if m.heard.IsZero() {
		j.newcomer.Store(new(now))
	} else if m.state != Silent && gap > j.Timing().LateAfter() && j.Verdict().Of(m.site) != Sick {
		j.noteGap(gap, now)
	}
	m.heard = now
}

// noteGap takes the time for which a live machine went unheard. A beat that it was asked to leave out is no lateness.
func (j *Judge) noteGap(gap time.Duration, now time.Time) {
	gap -= j.Timing().skipped()
	for old := j.lateness.Load(); !j.lateness.CompareAndSwap(old, new(old.with(gap, now))); {
		old = j.lateness.Load()
	}
}

// Unanswered notes a request that failed. The machine is probed until it answers, even if its reports arrive.
func (j *Judge) Unanswered(id fleet.MachineID, now time.Time) {
	m := j.entry(id)
	m.Lock()
	defer m.Unlock()
	m.noteUnanswered(now)
}

// Sweep is the result of going through the machines once.
type Sweep struct {
	// Probe are the machines to ask for a report. Each probe must end in Probed, within the ProbeLimit.
	Probe []fleet.MachineID
	// Changed are those whose State has changed since the last sweep.
	Changed []fleet.MachineID
	// News is set if one of them was or is worse than Late. Fallen counts those that went straight from Heard to Suspect.
	News   bool
	Fallen int
}

// Sweep judges the fleet's machines, and asks for at most so many probes. It is due every SweepEvery.
func (j *Judge) Sweep(now time.Time, machines []fleet.MachineID, probes int) (s Sweep) {
	j.sweeping.Lock()
	defer j.sweeping.Unlock()
	if stall := now.Sub(j.swept); !j.swept.IsZero() && stall > Beat {
		j.noteGap(stall+j.Timing().LateAfter()-Beat, now) // the reports that it held up have yet to be read
	}
	j.swept = now
	if len(j.listed) != len(machines) {
		j.listed = make([]*entry, len(machines))
	}
	at, missed := j.moment(now), new(missed)
	for i, id := range machines {
		if j.listed[i] == nil || j.listed[i].id != id {
			j.listed[i] = j.entry(id)
		}
		m := j.listed[i]
		if now.Before(m.skipUntil) {
			continue
		}
		m.Lock()
		due := m.judge(at)
		if due && len(s.Probe) < probes {
			m.probing, s.Probe = true, append(s.Probe, id)
		}
		state := m.state
		m.skipUntil = m.safeUntil(at.Timing)
		m.Unlock()
		missed.add(id, state)
		s.note(id, m.shown, state)
		m.shown = state
	}
	j.missed.Store(missed)
	return s
}

func (s *Sweep) note(id fleet.MachineID, was, is State) {
	if was == is {
		return
	}
	s.Changed, s.News = append(s.Changed, id), s.News || max(was, is) > Late
	if was == Heard && is == Suspect {
		s.Fallen++
	}
}

// Probed takes the end of a probe, and reports whether the machine has just fallen silent. An answer counts as a report.
func (j *Judge) Probed(id fleet.MachineID, began, now time.Time, outcome Outcome) (fell bool) {
	m := j.entry(id)
	m.Lock()
	defer m.Unlock()
	if outcome == Answered {
		// The wait before a probe grows with the allowance, so it must not count toward that.
		j.hear(m, now, j.Timing().LateAfter()+now.Sub(began))
	}
	return m.endProbe(began, outcome, j.moment(now))
}

// TimeFor returns how long a look waits for a machine, and how much of that is for its agent alone.
// While reports come as they have lately, a slow answer is more likely this operator's own doing, and
// a handshake with each member would slow it further.
func (j *Judge) TimeFor(id fleet.MachineID, now time.Time) (limit, forAgent time.Duration) {
	s, t, allowance := j.Of(id, now), j.Timing(), j.Allowance(now)
	switch s.State {
	case Silent:
		return t.Patience(), AgentFirst
	case Late, Suspect:
		return t.lastChance(), AgentFirst
	}
	limit = max(t.Patience(), min(allowance/2, longestAnswer))
	unmissed := max(t.LateAfter()-Beat, allowance) - s.Age
	return limit, max(AgentFirst, min(unmissed, limit/2))
}
