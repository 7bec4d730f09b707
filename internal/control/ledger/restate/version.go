package restate

import "requorum/internal/core/fleet"

// FleetVersion is the highest version that a machine, or a copy of one of this fleet's records, shows the fleet to have
// reached. One witness is enough, since a version that fell would let a program run that can't read what is stored.
func (s Survey) FleetVersion() fleet.Version {
	highest := s.machinesVersion
	for _, found := range s.Clusters {
		note := func(c *fleet.RecordCopy) {
			if c != nil && c.Fleet == found.Fleet {
				highest = max(highest, c.FleetVersion)
			}
		}
		for _, v := range found.Volumes {
			note(v.Copy)
		}
		for _, stored := range found.Stored {
			note(stored.Copy)
		}
	}
	return highest
}
