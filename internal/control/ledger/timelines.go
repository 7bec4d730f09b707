package ledger

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
)

// Under timelinePrefix is a timeline for each certificate. It has a key of its own, since the certificate is written
// in the middle of the recovery, and never changes.
const timelinePrefix = "timeline/"

func timelinesOf(name fleet.ClusterName) string { return timelinePrefix + string(name) + "/" }

// PutTimeline keeps a recovery's timeline beside its certificate. It keeps the first that is given, and none once the
// certificate has gone with its cluster.
func (s *Store) PutTimeline(ctx context.Context, name fleet.ClusterName, t fleet.Timeline) error {
	certified := &pb.Compare{Key: []byte(certificateKey(name, t.Generation)), Target: pb.Compare_MOD, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_ModRevision{}}
	_, err := s.swap(ctx, fmt.Sprintf("%s%s/%010d", timelinesOf(name), t.UID, t.Generation), 0, t, &pb.TxnRequest{Compare: []*pb.Compare{certified}})
	if fleet.ReasonOf(err) == fleet.Mismatch {
		return nil
	}
	return err
}

// Timelines returns a cluster's, oldest first. An operator of release 0.1 leaves them behind when it deletes a cluster,
// so those of an earlier cluster with the same name are passed over.
func (s *Store) Timelines(ctx context.Context, c *fleet.Cluster) ([]fleet.Timeline, error) {
	all, err := list[fleet.Timeline](ctx, s, timelinesOf(c.Spec.Name))
	return slices.DeleteFunc(all, func(t fleet.Timeline) bool { return t.UID != c.UID }), err
}

// TimelinesAfter returns the whole fleet's that were written after a version, and the version to ask after next.
func (s *Store) TimelinesAfter(ctx context.Context, after Version) (all []fleet.Timeline, next Version, _ error) {
	keys := under(timelinePrefix)
	keys.MinModRevision = int64(after) + 1
	kvs, err := s.read(ctx, keys)
	if err != nil {
		return nil, after, err
	}
	next = after
	for _, kv := range kvs {
		t, err := valueOf[fleet.Timeline](kv)
		if err != nil {
			return nil, after, err
		}
		all, next = append(all, t), max(next, Version(kv.ModRevision))
	}
	return all, next, nil
}
