package seeded

import "requorum/internal/core/fleet"

func (m *machine) notedPromise(fleet.Identity) fleet.Promise { return fleet.Promise{} }
