package agent

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// maxSeals bounds the seals that an agent remembers: the newest, many times what a machine can
// attach. A count needs no clock, so a clock that steps lifts no seal.
const maxSeals = 1024

type seal struct {
	message.VolumeRef
	Through fleet.Generation `json:"through"`
}

// seals is the agent's own record of what it has sealed, oldest first. It stands in for the mark on
// a volume that had no manifest to take one, and outlasts a marked manifest that is rolled back.
type seals struct{ stateFile[[]seal] }

func loadSeals(path string, owner fleet.MachineID) (*seals, error) {
	s := new(seals)
	return s, s.load(path, owner)
}

// add takes effect at once, and is durable after the next save.
func (s *seals) add(ref message.VolumeRef, through fleet.Generation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if through <= s.throughLocked(ref) {
		return
	}
	all := append(slices.DeleteFunc(s.value, func(old seal) bool { return old.VolumeRef == ref }), seal{ref, through})
	s.value, s.dirty = all[max(len(all)-maxSeals, 0):], true
}

func (s *seals) through(ref message.VolumeRef) fleet.Generation {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.throughLocked(ref)
}

func (s *seals) throughLocked(ref message.VolumeRef) fleet.Generation {
	for _, seal := range s.value {
		if seal.VolumeRef == ref {
			return seal.Through
		}
	}
	return 0
}
