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

// untoldPrefix has the last record of each deleted cluster, until the backup store has that.
const untoldPrefix = "untold/"

func untoldKey(c fleet.Cluster) string {
	return untoldPrefix + string(c.Spec.Name) + "/" + string(c.UID)
}

// noteDeleted returns the writes that go with the removal of a record.
func (s *Store) noteDeleted(ctx context.Context, r Record) ([]*pb.RequestOp, error) {
	c := r.Cluster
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
	writes := []*pb.RequestOp{putOp(deletedOf(c.Spec.Name)+string(c.UID), value)}
	if err == nil && c.Deleting && c.KnowsUID() {
		value, err = encode(s.CopyOf(r), "")
		writes = append(writes, putOp(untoldKey(c), value))
	}
	return writes, err
}

// UntoldDeletions returns the last records that the backup store may lack.
func (s *Store) UntoldDeletions(ctx context.Context) ([]fleet.RecordCopy, error) {
	return list[fleet.RecordCopy](ctx, s, untoldPrefix)
}

// NoteTold takes a deleted cluster off that list.
func (s *Store) NoteTold(ctx context.Context, c fleet.Cluster) error {
	_, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deleteOp(oneKey(untoldKey(c)))}})
	return err
}

// FormerRevision returns the highest revision known of the deleted clusters of a name, or zero if none opened.
func (s *Store) FormerRevision(ctx context.Context, name fleet.ClusterName) (highest fleet.Revision, _ error) {
	revisions, err := list[fleet.Revision](ctx, s, deletedOf(name))
	for _, revision := range revisions {
		highest = max(highest, revision)
	}
	return highest, err
}

// WasDeleted reports whether the ledger has a person's order to destroy a cluster's data. That a cluster is on no record is no such order.
func (s *Store) WasDeleted(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) (bool, error) {
	if r, exists := s.Peek(name); exists && (r.UID == uid || r.MayOwn(uid)) {
		return !r.MayOwn(uid), nil
	}
	kvs, err := s.read(ctx, oneKey(deletedOf(name)+string(uid)))
	return len(kvs) > 0, err
}
