package journal

import "requorum/internal/core/fleet"

// Branch numbers the owners that a cluster's backups have had, from zero. Each snapshot and segment has its writer's.
//
// An override or a restore needs no branch of its own, since it begins a generation, and every term names its
// generation. But two copies of a fleet use the same generations, terms and indexes for different entries.
type Branch uint32

// Fork says that a branch goes on from an entry of the earlier ones. Its owner has compared its cluster with them up
// to that entry, and whatever they have past it was stored too late to be compared.
type Fork struct {
	Branch Branch
	After  fleet.Position
}

// Forks are all that a cluster's backups have had.
type Forks []Fork

// Include reports whether an object is of the history that the last owner goes on with. It is given the object's
// branch and its last entry.
func (forks Forks) Include(branch Branch, last fleet.Position) bool {
	// Two members may each have compared their logs and noted a fork. Either may have gone on from its own.
	reached := map[Branch]bool{}
	for _, f := range forks {
		if f.Branch > branch {
			reached[f.Branch] = reached[f.Branch] || last.Compare(f.After) <= 0
		}
	}
	for _, compared := range reached {
		if !compared {
			return false
		}
	}
	return true
}
