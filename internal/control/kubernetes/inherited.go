package kubernetes

import (
	"context"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// An inherited cluster gets the UID that lasts only with its restore. Until then its object has none by which to tell that it is gone.

// inheritedStage is shown in place of an adoption's if a lost fleet had the cluster. Its manifest may still name the old etcd.
const inheritedStage adoption.Stage = "Inherited"

// declinedUID is that of an inherited cluster which was deleted instead of restored. No cluster has it.
const declinedUID = "deleted-unrestored"

var errDeclined = fleet.Refuse(fleet.NotFound, "the cluster that it inherited has been deleted")

// awaitsRestore counts a spec that was applied and led to no UID.
func (c *EtcdCluster) awaitsRestore() bool {
	return c.ownUID() == "" && (c.stage() == inheritedStage || c.Status.ObservedGeneration != 0)
}

// isInherited reports whether a lost fleet has left a cluster of the spec's name, which has yet to be restored.
func (c *Controller) isInherited(ctx context.Context, spec fleet.Spec) (bool, error) {
	if record, err := c.record(ctx, spec.Name); err != nil || record.UID != "" {
		return record.Inherited, err
	}
	return c.wouldInherit(ctx, spec)
}

func (c *Controller) wouldInherit(ctx context.Context, spec fleet.Spec) (bool, error) {
	applied, err := c.fleet.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}, DryRun: true})
	return len(applied.Inherited) > 0, err
}

// checkInheritance refuses a spec that would now lead to anything but the lost fleet's cluster.
func (c *Controller) checkInheritance(ctx context.Context, spec fleet.Spec) error {
	switch record, err := c.record(ctx, spec.Name); {
	case err != nil, record.Inherited, record.WasInherited():
		return err
	case record.UID == "": // a rebuild of the ledger drops the record too, and leaves the cluster to be found again
		if inherited, err := c.wouldInherit(ctx, spec); inherited || err != nil {
			return err
		}
	}
	return errDeclined
}

// decline has an object whose inherited cluster is gone adopt the etcd that it names, as a new object would. Any other keeps its loss.
func (s *ClusterStatus) decline(spec ClusterSpec) error {
	if spec.Adopt == nil {
		s.UID = declinedUID
		return errGone
	}
	s.Adoption, s.ObservedGeneration = AdoptionStatus{}, 0
	return nil
}
