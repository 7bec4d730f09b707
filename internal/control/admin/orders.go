package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// maxPause keeps a forgotten pause from leaving a fleet without recovery for good.
const maxPause = 7 * 24 * time.Hour

func (s *Server) setPause(ctx context.Context, req api.PauseRequest) (*fleet.Pause, error) {
	var pause *fleet.Pause
	if !req.Resume {
		if req.For <= 0 || req.For > maxPause {
			return nil, fleet.Refuse(fleet.Invalid, "a pause lasts more than 0s and at most %s, not %s", maxPause, req.For)
		}
		if err := message.CheckReason(req.Reason); err != nil {
			return nil, err
		}
		pause = &fleet.Pause{By: rpc.Caller(ctx).Name, Reason: req.Reason, Until: time.Now().Add(req.For).UTC()}
	}
	slog.Info("asked to pause or resume", "by", rpc.Caller(ctx), "cluster", req.Cluster, "resume", req.Resume, "for", req.For, "reason", req.Reason)
	if req.Fleet {
		return pause, s.Store.UpdateSettings(ctx, func(s *fleet.Settings) { s.Pause = pause })
	}
	err := s.update(ctx, req.Cluster, func(c *fleet.Cluster) (bool, error) {
		changed := c.Pause != pause
		c.Pause = pause
		return changed, nil
	})
	if err != nil || pause != nil {
		return pause, err
	}
	if settings, err := s.Store.Settings(ctx); err != nil || settings.Pause.Active(time.Now()) {
		return settings.Pause, err
	}
	return nil, nil
}

func (s *Server) prioritize(ctx context.Context, req api.PriorityRequest) (rpc.None, error) {
	slog.Info("asked to prioritize", "by", rpc.Caller(ctx), "cluster", req.Cluster, "priority", req.Priority)
	return rpc.None{}, s.update(ctx, req.Cluster, func(c *fleet.Cluster) (bool, error) {
		changed := c.Spec.Priority != req.Priority
		c.Spec.Priority = req.Priority
		return changed, nil
	})
}

func (s *Server) replace(ctx context.Context, req api.ReplaceRequest) (rpc.None, error) {
	if err := message.CheckReason(req.Reason); err != nil {
		return rpc.None{}, err
	}
	slog.Warn("asked to replace", "by", rpc.Caller(ctx), "volume", req.Volume, "reason", req.Reason)
	return rpc.None{}, s.update(ctx, req.Volume.Cluster(), func(c *fleet.Cluster) (bool, error) { return evict(c, req, rpc.Caller(ctx).Name) })
}

// evict marks a member for replacement.
func evict(c *fleet.Cluster, req api.ReplaceRequest, by string) (changed bool, err error) {
	m := c.Member(c.Resolve(req.Volume))
	switch {
	case m == nil:
		return false, fleet.Refuse(fleet.NotFound, "%s has no member named %.80q; `requorum explain %[1]s` lists them", c.Spec.Name, req.Volume)
	case c.Dispute != "":
		return false, fleet.Refuse(fleet.Mismatch, "the copies of %s differ, and %s may be the right one: first choose one with `requorum keep`", c.Spec.Name, req.Volume)
	case m.Evict != nil:
		return false, nil
	case c.Phase != fleet.Open || c.Blocked != nil:
		return false, fleet.Refuse(fleet.Busy, "%s is being recovered, and its members can be replaced once it is open", c.Spec.Name)
	}
	m.Unwanted = by + " asked: " + req.Reason
	m.Evict = &fleet.Eviction{Why: m.Unwanted}
	return true, nil
}

func (s *Server) delete(ctx context.Context, req api.DeleteRequest) (rpc.None, error) {
	slog.Warn("asked to delete", "by", rpc.Caller(ctx), "cluster", req.Cluster, "uid", req.UID)
	err := s.update(ctx, req.Cluster, func(c *fleet.Cluster) (bool, error) {
		if c.UID != req.UID {
			return false, fleet.Refuse(fleet.Mismatch, "%s is now another cluster of the same name", req.Cluster)
		}
		changed := !c.Deleting || req.ConfirmedStopped && !c.ConfirmedStopped
		c.Deleting, c.ConfirmedStopped = true, c.ConfirmedStopped || req.ConfirmedStopped
		return changed, nil
	})
	if fleet.ReasonOf(err) == fleet.NotFound {
		err = nil // an earlier copy of this call got there
	}
	return rpc.None{}, err
}

func (s *Server) drain(ctx context.Context, req api.DrainRequest) (rpc.None, error) {
	view, err := s.overview()
	if err != nil {
		return rpc.None{}, err
	}
	settings, err := s.Store.Settings(ctx)
	if err != nil {
		return rpc.None{}, err
	}
	if err := checkDrain(view.Machines, settings.Drained, req); err != nil {
		return rpc.None{}, err
	}
	slog.Info("asked to drain", "by", rpc.Caller(ctx), "machines", req.Machines, "undo", req.Undo)
	return rpc.None{}, s.Store.UpdateSettings(ctx, func(s *fleet.Settings) {
		s.Drained = slices.DeleteFunc(s.Drained, func(m fleet.MachineID) bool { return slices.Contains(req.Machines, m) })
		if !req.Undo {
			s.Drained = slices.Compact(slices.Sorted(slices.Values(append(s.Drained, req.Machines...))))
		}
	})
}

// checkDrain refuses unknown machines, and a drain that the others have no room for: it could
// never finish, and would use up the room that a recovery needs.
func checkDrain(machines []api.MachineView, drained []fleet.MachineID, req api.DrainRequest) error {
	for _, id := range req.Machines {
		if !slices.Contains(drained, id) && !slices.ContainsFunc(machines, func(m api.MachineView) bool { return m.ID == id }) {
			return fleet.Refuse(fleet.NotFound, "this fleet has no machine named %.80q", id)
		}
	}
	toMove, room, left := 0, 0, 0
	for _, m := range machines {
		if slices.Contains(drained, m.ID) || slices.Contains(req.Machines, m.ID) {
			toMove += m.Volumes
		} else if !m.Silent {
			room, left = room+m.Capacity-m.Volumes, left+1
		}
	}
	if !req.Undo && (toMove > room || left == 0) {
		return fleet.Refuse(fleet.Busy, "the drained machines would have %d volumes to move, and the other %d live machines have room for %d", toMove, left, room)
	}
	return nil
}
