package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
)

// checkRoom refuses more members than the fleet can hold. They would wait for ever, and take every place
// that came free from a cluster that needs one to recover.
func (s *Server) checkRoom(ctx context.Context, specs map[fleet.ClusterName]fleet.Spec, drained []fleet.MachineID) error {
	if err := s.checkPools(ctx, specs, drained); err != nil {
		return err
	}
	_, _, err := s.roomFor(ctx, specs, drained)
	return err
}

// claimRoom checks again, and keeps the room from other calls until the specs are on record.
func (s *Server) claimRoom(ctx context.Context, specs map[fleet.ClusterName]fleet.Spec) (release func(), _ error) {
	return s.Store.ClaimRoom(ctx, func() (more, places int, _ error) { return s.roomFor(ctx, specs, s.Store.CachedSettings().Drained) })
}

// roomFor returns how many more volumes the specs need and, if any, how many they and earlier claims may have.
func (s *Server) roomFor(ctx context.Context, specs map[fleet.ClusterName]fleet.Spec, drained []fleet.MachineID) (more, places int, _ error) {
	pools, spare := specsByPool(specs), 0
	for _, pool := range slices.Sorted(maps.Keys(pools)) {
		needs, has, err := s.roomInPool(ctx, pool, pools[pool], drained)
		if err != nil {
			return 0, 0, inPool(pool, err)
		}
		// A claim names no pool, so the earlier ones must fit in whichever has the least to spare.
		if needs > 0 && (more == 0 || has-needs < spare) {
			spare = has - needs
		}
		more += needs
	}
	return more, more + spare, nil
}

// roomInPool is roomFor for the specs of one pool. A cluster that comes from another counts as new.
func (s *Server) roomInPool(ctx context.Context, pool fleet.Pool, specs map[fleet.ClusterName]fleet.Spec, drained []fleet.MachineID) (more, places int, _ error) {
	records, sizes := clustersOf(pool, s.records()), map[fleet.ClusterName]int{}
	for _, c := range records {
		sizes[c.Spec.Name], places = c.Spec.Members, places-c.Spec.Members
	}
	var largest fleet.Spec // of those that grow
	for name, spec := range specs {
		more += spec.Members - sizes[name]
		if spec.Members > max(sizes[name], largest.Members) {
			largest = spec
		}
	}
	if largest.Members == 0 {
		return 0, 0, nil
	}
	machines, err := orchestrator.JoinedMachines(ctx, s.Scheduler)
	if err != nil {
		return 0, 0, fmt.Errorf("asking the scheduler for its machines: %w", err)
	}
	usable := 0
	for _, m := range machinesOf(pool, machines) {
		if !m.Site().Among(drained) {
			places, usable = places+m.Capacity, usable+1
		}
	}
	switch {
	case more > max(places, 0):
		return 0, 0, fleet.Refuse(fleet.Busy, "that needs %d more volumes, and the fleet has room for %d: add machines, or undrain some", more, max(places, 0))
	case largest.Members > usable:
		return 0, 0, fleet.Refuse(fleet.Busy, "each of the %d members of %s needs a machine of its own, and the fleet has %d: add machines, or undrain some", largest.Members, largest.Name, usable)
	case more <= 0:
		return 0, 0, nil
	}
	if bringsData(specs, records) {
		places = more // a claim has no bytes, so this one waits until the earlier ones are on record
	}
	return more, places, checkBytesToApply(specs, records, poolView(pool, s.Inspector.Overview()), drained)
}

// placesLeft returns the machines that could take one more volume.
func placesLeft(view api.Overview, drained []fleet.MachineID) []api.MachineView {
	return slices.DeleteFunc(slices.Clone(view.Machines), func(m api.MachineView) bool { return m.Volumes >= m.Capacity || m.Site().Among(drained) })
}

// checkRoomToReplace refuses to mark a member of a whole cluster that has nowhere to put another. The
// mark would stay for good, and hold up its retuning.
func checkRoomToReplace(c fleet.Cluster, view api.Overview, drained []fleet.MachineID) error {
	whole := slices.ContainsFunc(view.Clusters, func(row message.Summary) bool { return row.Name == c.Spec.Name && row.Voters >= c.Spec.Members })
	if !whole || len(view.Machines) == 0 {
		return nil
	}
	w := wish{machines: placesLeft(poolView(c.Spec.Pool, view), drained)}
	w.add(c.Spec.Name, 1, sizesOf(view)[c.Spec.Name], c.Members)
	if slices.ContainsFunc(w.machines, func(m api.MachineView) bool {
		return !slices.ContainsFunc(c.Members, func(member fleet.Member) bool { return member.Machine == m.ID })
	}) {
		return w.check(room.Choice)
	}
	return fleet.Refuse(fleet.Busy, "a new member of %s would have nowhere to go: it joins before the old one leaves, and every machine is full, is drained or has a member already", c.Spec.Name)
}

// checkRoomToRestore refuses to close a cluster that could not open whole again: its present volumes are kept, and hold their places.
func checkRoomToRestore(c fleet.Cluster, view api.Overview, drained []fleet.MachineID) error {
	live := livePlacesLeft(poolView(c.Spec.Pool, view), drained)
	if len(live) >= c.Spec.Members {
		return nil
	}
	return fleet.Refuse(fleet.Busy, "a restore in place keeps the volumes of %s and needs %d new ones, each on a machine of its own, and %d live machines have room: add machines, or undrain some",
		c.Spec.Name, c.Spec.Members, len(live))
}

// unplaced reports whether a cluster waits for a machine: no two of its members share one. free are the live ones with room.
func unplaced(c fleet.Cluster, state message.State, machines, free []api.MachineView) bool {
	wanted := c.Spec.Members
	if state == message.Recovering && (c.Override != nil || c.Origin.Kind() == fleet.NewHistory && c.Phase == fleet.Opening) {
		wanted = 2 // an override opens on so many
	} else if state != message.Degraded {
		return false
	}
	if len(free) >= wanted {
		return false
	}
	able, used := map[fleet.MachineID]bool{}, 0
	for _, member := range c.Members {
		at := cmp.Or(member.Machine, member.Seat)
		if (c.Override == nil || member.Volume == c.Override.Block.Source) && slices.ContainsFunc(machines, func(m api.MachineView) bool { return m.ID == at && !m.Silent }) {
			able[at], used = true, used+1
		}
	}
	for _, m := range free {
		able[m.ID] = true
	}
	return len(able) < wanted && (c.Override != nil || len(able) <= used)
}
