package ledger

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
)

// deletedPrefix has a key for each cluster that was deleted, for good. Its value is the highest
// revision that the cluster is known to have reached.
const deletedPrefix = "deleted/"

func deletedOf(name fleet.ClusterName) string { return deletedPrefix + string(name) + "/" }

// noteDeleted returns the write that goes with the removal of a record.
func (s *Store) noteDeleted(ctx context.Context, c fleet.Cluster) (*pb.RequestOp, error) {
	floors, err := s.Floors(ctx, c.UID)
	if err != nil {
		return nil, err
	}
	highest := c.LeastReached()
	if highest != 0 {
		for _, floor := range floors {
			highest = max(highest, floor.Revision)
		}
	}
	value, err := encode(highest, "")
	return putOp(deletedOf(c.Spec.Name)+string(c.UID), value), err
}

// FormerRevision returns the highest revision known of the deleted clusters of a name, or zero if none opened.
func (s *Store) FormerRevision(ctx context.Context, name fleet.ClusterName) (highest fleet.Revision, _ error) {
	revisions, err := list[fleet.Revision](ctx, s, deletedOf(name))
	for _, revision := range revisions {
		highest = max(highest, revision)
	}
	return highest, err
}
