package operator

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// markMaintained gives the machines that are in maintenance that as their health. They get no new volume, and their silence is no sign of a failing zone.
func markMaintained(machines []plan.Machine, ordered *fleet.Maintenance, now time.Time) {
	for i := range machines {
		if ordered.Covers(machines[i].ID, now) {
			machines[i].Health, machines[i].Leaving = detect.Maintained, true
		}
	}
}

// unfitForClients reports whether members in such a place should have the gateways prefer the others.
func unfitForClients(h detect.Health) bool { return h == detect.Sick || h == detect.Maintained }
