package operator

import (
	"log/slog"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/strain"
)

// strains has how hard each machine is pressed, and which are slow.
type strains struct {
	mu         sync.Mutex
	readings   map[fleet.MachineID]strain.Reading
	panel      strain.Panel
	steadiness strain.Steadiness
}

func (s *strains) take(id fleet.MachineID, r strain.Reading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readings == nil {
		s.readings = map[fleet.MachineID]strain.Reading{}
	}
	s.readings[id] = r
}

// of returns a machine's last reading. It is zero if its agent has given none, as one of release 0.1 never does.
func (s *strains) of(id fleet.MachineID) strain.Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.readings[id]
}

// whySlow is "" for a machine that is not.
func (s *strains) whySlow(id fleet.MachineID) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.panel.Why(id)
}

// judge marks the listed machines that are slow or unsteady. It compares those that were not silent in the last picture.
func (s *strains) judge(listed []plan.Machine, last *picture, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	answering := make(map[fleet.MachineID]strain.Reading, len(listed))
	for _, m := range listed {
		if r, measured := s.readings[m.ID]; measured && !last.machines[m.ID].Silent {
			answering[m.ID] = r
		}
	}
	s.panel.Judge(answering, now)
	s.steadiness.See(answering, now)
	for i := range listed {
		m := &listed[i]
		m.Pace, m.Unsteady = s.panel.Of(m.ID), s.steadiness.Unsteady(m.ID)
		switch was := last.machines[m.ID].Pace; {
		case m.Pace.Slow && m.Pace != was:
			slog.Warn("a machine is slow", "machine", m.ID, "why", s.panel.Why(m.ID), "membersLeave", m.Pace.Lasting)
		case m.Pace != was:
			slog.Info("a machine no longer counts as slow", "machine", m.ID)
		}
	}
}
