package admin

import (
	"context"
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
)

// checkRoom refuses more members than the fleet can hold. They would wait for ever, and take every place
// that came free from a cluster that needs one to recover.
func (s *Server) checkRoom(ctx context.Context, specs map[fleet.ClusterName]fleet.Spec, drained []fleet.MachineID) error {
	held, more := 0, 0
	for _, spec := range specs {
		more += spec.Members
	}
	for _, c := range s.records() {
		if held += c.Spec.Members; specs[c.Spec.Name].Name != "" {
			more -= c.Spec.Members
		}
	}
	if more <= 0 {
		return nil
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return fmt.Errorf("asking the scheduler for its machines: %w", err)
	}
	room := -held
	for _, m := range machines {
		if !slices.Contains(drained, m.ID) {
			room += m.Capacity
		}
	}
	if more > room {
		return fleet.Refuse(fleet.Busy, "that needs %d more volumes, and the fleet has room for %d: add machines, or undrain some", more, max(room, 0))
	}
	return nil
}
