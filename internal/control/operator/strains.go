package operator

import (
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
)

// strains has how hard each machine is pressed.
type strains struct {
	mu       sync.Mutex
	readings map[fleet.MachineID]strain.Reading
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
