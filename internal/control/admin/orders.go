package admin

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// maxPause keeps a forgotten pause from leaving a fleet without recovery for good.
const maxPause = 7 * 24 * time.Hour

func (s *Server) setPause(ctx context.Context, req api.PauseRequest) (*fleet.Pause, error) {
	var pause *fleet.Pause
	ctx = doing(ctx, "resumed")
	if !req.Resume {
		if req.For <= 0 || req.For > maxPause {
			return nil, fleet.Refuse(fleet.Invalid, "a pause lasts more than 0s and at most %s, not %s", maxPause, req.For)
		}
		if err := message.CheckReason(req.Reason); err != nil {
			return nil, err
		}
		pause = &fleet.Pause{By: rpc.Caller(ctx).Name, Reason: req.Reason, Until: time.Now().Add(req.For).UTC()}
		ctx = doing(ctx, "paused for %s: %s", req.For, req.Reason)
	}
	slog.Info("asked to pause or resume", "by", rpc.Caller(ctx), "cluster", req.Cluster, "resume", req.Resume, "for", req.For, "reason", req.Reason)
	// Whoever gave a longer pause relies on it, and it covers this one too.
	set := func(in **fleet.Pause) (changed bool, _ error) {
		changed = *in != pause && (pause == nil || !(*in).Active(pause.Until))
		if changed {
			*in = pause
		}
		return changed, nil
	}
	if req.Fleet {
		settings, err := s.updateSettings(ctx, func(s *fleet.Settings) (bool, error) { return set(&s.Pause) }, aboutPause)
		return settings.Pause, err
	}
	c, err := s.updated(ctx, req.Cluster, func(c *fleet.Cluster) (bool, error) { return set(&c.Pause) }, aboutPause)
	if err != nil || pause != nil {
		return c.Pause, err
	}
	if settings, err := s.Store.Settings(ctx); err != nil || settings.Pause.Active(time.Now()) {
		return settings.Pause, err
	}
	return nil, nil
}

// paused reports whether the cluster's own pause holds it, or the fleet's.
func (d Deps) paused(c fleet.Cluster) bool {
	return c.Pause.Active(time.Now()) || d.Store.CachedSettings().Pause.Active(time.Now())
}

func (s *Server) prioritize(ctx context.Context, req api.PriorityRequest) (rpc.None, error) {
	if err := fleetfile.CheckPriority(req.Priority); err != nil {
		return rpc.None{}, err
	}
	slog.Info("asked to prioritize", "by", rpc.Caller(ctx), "cluster", req.Cluster, "priority", req.Priority)
	return rpc.None{}, s.update(doing(ctx, "set priority to %d", req.Priority), req.Cluster, func(c *fleet.Cluster) (bool, error) {
		changed := c.Spec.Priority != req.Priority
		c.Spec.Priority = req.Priority
		return changed, nil
	}, aboutSpec)
}

func (s *Server) replace(ctx context.Context, req api.ReplaceRequest) (rpc.None, error) {
	if err := message.CheckReason(req.Reason); err != nil {
		return rpc.None{}, err
	}
	slog.Warn("asked to replace", "by", rpc.Caller(ctx), "volume", req.Volume, "reason", req.Reason)
	view := s.Inspector.Overview()
	return rpc.None{}, s.update(doing(ctx, "asked to replace %s: %s", req.Volume, req.Reason), req.Volume.Cluster(), func(c *fleet.Cluster) (bool, error) {
		room := checkRoomToReplace(*c, view, s.Store.CachedSettings().Drained)
		changed, err := evict(c, req, rpc.Caller(ctx).Name)
		if changed && room != nil {
			return false, room
		}
		return changed, err
	})
}

// evict marks a member for replacement.
func evict(c *fleet.Cluster, req api.ReplaceRequest, by string) (changed bool, err error) {
	m := c.Member(c.Resolve(req.Volume))
	switch {
	case m == nil:
		return false, fleet.Refuse(fleet.NotFound, "%s has no member named %.80q; `requorum explain %[1]s` lists them", c.Spec.Name, req.Volume)
	case c.Dispute != "":
		return false, fleet.Refuse(fleet.Mismatch, "the copies of %s differ, and %s may be the right one: first choose one with `requorum keep`", c.Spec.Name, req.Volume)
	case m.Unwanted != "":
		return false, nil
	case c.Phase != fleet.Open || c.Blocked != nil:
		return false, fleet.Refuse(fleet.Busy, "%s is being recovered, and its members can be replaced once it is open", c.Spec.Name)
	}
	m.Unwanted = by + " asked: " + req.Reason
	m.Evict = cmp.Or(m.Evict, &fleet.Eviction{Why: m.Unwanted})
	return true, nil
}

// delete is for a person who has given up the last writes. Only a command from before release 0.1 leaves that unsaid.
func (s *Server) delete(ctx context.Context, req api.DeleteRequest) (rpc.None, error) {
	if !req.NoLastWrites {
		return rpc.None{}, api.CommandTooOld()
	}
	return s.orderDeletion(ctx, req, backupImpossible)
}

// lastBackup is what a deletion's caller did about one.
type lastBackup int

const (
	backupImpossible lastBackup = iota // it saw that the cluster can have none
	backupTaken
)

func (s *Server) deleteBackedUp(ctx context.Context, req api.DeleteRequest) (rpc.None, error) {
	return s.orderDeletion(ctx, req, backupTaken)
}

func (s *Server) deleteUnbacked(ctx context.Context, req api.DeleteRequest) (rpc.None, error) {
	return s.orderDeletion(ctx, req, backupImpossible)
}

func (s *Server) orderDeletion(ctx context.Context, req api.DeleteRequest, last lastBackup) (none rpc.None, _ error) {
	if req.ConfirmedStopped && rpc.Caller(ctx).Role == pki.Provisioner {
		return none, fleet.Refuse(fleet.Denied, "only an admin may confirm that members are stopped")
	}
	if last == backupTaken || req.NoLastWrites {
		return none, s.recordDeletion(ctx, req, last == backupTaken, nil)
	}
	checked, err := s.checkLastWrites(ctx, req)
	if err != nil {
		return none, err
	}
	return none, s.recordDeletion(ctx, req, false, &checked)
}

// recordDeletion is given the record that checkLastWrites read, if the deletion rests on that.
func (s *Server) recordDeletion(ctx context.Context, req api.DeleteRequest, backedUp bool, checked *fleet.Cluster) error {
	slog.Warn("asked to delete", "by", rpc.Caller(ctx), "cluster", req.Cluster, "uid", req.UID)
	if r, _ := s.Store.Peek(req.Cluster); r.UID == req.UID && !r.Deleting {
		s.Meter.Settle(ctx, req.UID)
	}
	stored := s.lastWritesStored(ctx, req)
	err := s.update(doing(ctx, "deleted (UID %s)", req.UID), req.Cluster, func(c *fleet.Cluster) (bool, error) {
		if c.UID != req.UID {
			return false, fleet.Refuse(fleet.Mismatch, "%s is now another cluster of the same name", req.Cluster)
		}
		if checked != nil && !needsNoBackupYet(*checked, *c) {
			return false, fleet.Refuse(fleet.Mismatch, "%s was not deleted, since its state has changed, and it may now need a last backup: run this again", req.Cluster)
		}
		changed := !c.Deleting || req.ConfirmedStopped && !c.ConfirmedStopped
		if !req.NoLastWrites && (backedUp && !c.Deleting && c.Opened != 0 || c.MayHaveOwedLastWrites() && c.Opened != stored) {
			c.OweLastWrites()
		} else if req.NoLastWrites && c.OwesLastWrites() {
			c.SettleLastWrites()
			changed = true
		}
		if checked != nil && !c.Deleting {
			c.Partial = checked.Partial
		} else if req.NoLastWrites && c.Partial != nil {
			c.Partial, changed = nil, true
		}
		c.Deleting, c.ConfirmedStopped = true, c.ConfirmedStopped || req.ConfirmedStopped
		return changed, nil
	}, aboutSpec) // whoever has applied it since takes it to be there
	if err == nil {
		err = s.keepDeletion(ctx, req.Cluster, req.UID)
	}
	if fleet.ReasonOf(err) == fleet.NotFound {
		err = nil // an earlier copy of this call got there
	}
	return err
}
