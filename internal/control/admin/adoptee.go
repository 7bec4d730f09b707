package admin

import (
	"cmp"
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
)

// CheckAdoptee refuses a spec that is wrong, that has a lost cluster's name, or that the fleet has no room for with a database of that size.
func (s *Server) CheckAdoptee(ctx context.Context, spec fleet.Spec, bytes int64) error {
	had, own := s.Store.Peek(spec.Name)
	if err := cmp.Or(checkSpec(spec, had.Spec), checkVersion(s.Store.FleetVersion(), spec)); err != nil {
		return err
	}
	// Its old etcd may have started again with no keys, and the lost data would pass for an earlier cluster's.
	if lost, _, err := s.findInherited(ctx, []fleet.ClusterName{spec.Name}, map[fleet.ClusterName]fleet.Spec{spec.Name: spec}); err != nil {
		return err
	} else if len(lost) > 0 && !own {
		return fleet.Refuse(fleet.Mismatch, "the backup store has a lost fleet's cluster named %s. Restore that, or adopt under another name. To free the name, `apply` it and then `delete` it", spec.Name)
	}
	spec.Seed = &fleet.Backup{Bytes: bytes}
	specs := map[fleet.ClusterName]fleet.Spec{spec.Name: spec}
	if _, err := s.layOut(ctx, []fleet.ClusterName{spec.Name}, specs); err != nil {
		return err
	}
	return s.checkRoom(ctx, specs, s.Store.CachedSettings().Drained)
}

// CreateAdoptee makes a cluster from its seed. Unlike an import, it keeps the seed's revision even under a name that
// was used before: its clients are the old cluster's, and no certificate of a namesake opens it.
func (s *Server) CreateAdoptee(ctx context.Context, uid fleet.ClusterUID, spec fleet.Spec) error {
	spec = fleetfile.Nearest(spec) // an earlier release may have begun the adoption
	if _, err := s.apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}, DryRun: true}); err != nil {
		return err
	}
	seats, err := s.layOut(ctx, []fleet.ClusterName{spec.Name}, map[fleet.ClusterName]fleet.Spec{spec.Name: spec})
	if err != nil {
		return err
	}
	order, err := s.order(ctx, aboutSpec)
	if err != nil {
		return err
	}
	release, err := s.claimRoom(ctx, map[fleet.ClusterName]fleet.Spec{spec.Name: spec})
	if err != nil {
		return err
	}
	defer release()
	c := fleet.NewCluster(uid, spec)
	c.Seats = seats[spec.Name]
	return s.create(ctx, order, c)
}

// DiscardAdoptee deletes the copy that an adoption has left. It does not wait for the store, since the old cluster has every write.
func (s *Server) DiscardAdoptee(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) error {
	return s.recordDeletion(ctx, api.DeleteRequest{Cluster: name, UID: uid}, false, nil)
}

// assessToRewind is the first look for an order that may take a cluster back in time. A database from before
// a cutover is opened only if that is on record, and the one that is given up may be the last to know of it.
func (s *Server) assessToRewind(ctx context.Context, name fleet.ClusterName) (message.Assessment, error) {
	if s.NoteCutover != nil {
		if err := s.NoteCutover(ctx, name); err != nil {
			return message.Assessment{}, err
		}
	}
	if s.RecallStandby != nil {
		if err := s.RecallStandby(ctx, name); err != nil {
			return message.Assessment{}, err
		}
	}
	return s.assess(ctx, name)
}
