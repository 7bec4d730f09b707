package admin

import (
	"context"
	"log/slog"
	"path"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (s *Server) drain(ctx context.Context, req api.DrainRequest) (reply api.Drained, _ error) {
	view, err := s.overview()
	if err == nil {
		err = s.Store.Sync(ctx)
	}
	if err == nil && !req.Undo {
		reply.Uploading, err = s.toUpload(ctx, req.Machines)
	}
	if err != nil {
		return reply, err
	}
	var about []fleet.Subject
	for _, m := range req.Machines {
		about = append(about, aboutDrainOf(m))
	}
	slog.Info("asked to drain", "by", rpc.Caller(ctx), "machines", req.Machines, "undo", req.Undo)
	ctx = doing(ctx, "%s %s", map[bool]string{false: "drained", true: "undrained"}[req.Undo], req.Machines)
	// The check is part of the update, so that of two drains the second sees the first.
	_, err = s.updateSettings(ctx, func(settings *fleet.Settings) (bool, error) {
		was := settings.Drained
		if err := checkDrains(view, s.records(), was, req); err != nil {
			return false, err
		}
		settings.Drained = slices.Compact(slices.Sorted(slices.Values(drainedAfter(view.Machines, was, req))))
		return !slices.Equal(was, settings.Drained), nil
	}, about...)
	return reply, err
}

// drainedAfter may list a machine twice. A zone or rack is no longer drained as a whole once one of its machines is
// undrained, and its others stay drained.
func drainedAfter(machines []api.MachineView, was []fleet.MachineID, req api.DrainRequest) []fleet.MachineID {
	if !req.Undo {
		return slices.Concat(was, req.Machines)
	}
	drained, undone := slices.Clone(was), slices.Clone(req.Machines)
	for _, m := range machines {
		if site := m.Site(); site.Among(req.Machines) {
			undone = append(undone, m.ID, m.Zone.Place().AllMachines(), site.RackPlace().AllMachines())
		} else if site.Among(was) {
			drained = append(drained, m.ID)
		}
	}
	return slices.DeleteFunc(drained, func(entry fleet.MachineID) bool {
		return slices.Contains(undone, entry) || slices.Contains(req.Machines, nameOf(entry))
	})
}

// nameOf is what people call a drained machine or place. One that has no machine left is known by nothing else.
func nameOf(entry fleet.MachineID) fleet.MachineID { return fleet.MachineID(path.Base(string(entry))) }

// toUpload returns the kept copies that can leave some machines only for the backup store.
func (s *Server) toUpload(ctx context.Context, machines []fleet.MachineID) (all []fleet.Copy, _ error) {
	for record := range s.Store.Each {
		tied, err := s.immovable(ctx, record.Cluster, machines)
		if err != nil {
			return nil, err
		}
		all = append(all, tied...)
	}
	return all, nil
}

// checkDrain refuses unknown machines, and a drain that the others have no room for: it could
// never finish, and would use up the room that a recovery needs.
func checkDrain(machines []api.MachineView, clusters []fleet.Cluster, drained []fleet.MachineID, req api.DrainRequest) error {
	present := map[fleet.MachineID]bool{}
	for _, m := range machines {
		present[m.ID], present[m.Zone.Place().AllMachines()], present[m.Site().RackPlace().AllMachines()] = true, true, true
	}
	for _, id := range req.Machines {
		listed := slices.ContainsFunc(drained, func(entry fleet.MachineID) bool { return entry == id || req.Undo && nameOf(entry) == id })
		if !listed && !present[id] {
			return fleet.Refuse(fleet.NotFound, "this fleet has no machine named %.80q", id)
		}
	}
	if req.Undo {
		return nil
	}
	toMove, room, left := 0, 0, 0
	var after []plan.Machine
	for _, m := range machines {
		emptied := m.Site().Among(drained) || m.Site().Among(req.Machines)
		if emptied {
			toMove += m.Volumes
		} else if !m.Silent {
			room, left = room+m.Capacity-m.Volumes, left+1
		}
		after = append(after, plan.Machine{Machine: scheduling.Machine{ID: m.ID, Capacity: m.Capacity}, Volumes: m.Volumes, Silent: m.Silent, Drained: emptied})
	}
	if toMove > room || left == 0 {
		return fleet.Refuse(fleet.Busy, "the drained machines would have %d volumes to move, and the other %d live machines have room for %d", toMove, left, room)
	}
	if name := plan.Undrainable(clusters, after); name != "" {
		return fleet.Refuse(fleet.Busy, "a member of %s would have nowhere to go: each needs a machine of its own, and the other %d live machines are full or have one", name, left)
	}
	return nil
}
