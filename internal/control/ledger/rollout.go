package ledger

import (
	"context"
	"reflect"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rollout"
)

// rolloutKey is apart from the settings, since a rollout runs while release 0.1 may still have to read those.
const rolloutKey = "rollout"

// Rollout is the record of one, as the ledger had it at a version. That is zero if this ledger has never had any.
type Rollout struct {
	rollout.Rollout
	Version Version
}

// CachedRollout returns the rollout as the replica last applied it.
func (s *Store) CachedRollout() Rollout {
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	return s.cache.rollout
}

// PutRollout replaces it if it is still at r.Version, and refuses with fleet.Mismatch otherwise.
func (s *Store) PutRollout(ctx context.Context, r Rollout) error {
	_, err := s.swap(ctx, rolloutKey, r.Version, r.Rollout, new(pb.TxnRequest))
	return err
}

// CarryOnRollout is Carry for the rollout.
func (s *Store) CarryOnRollout(ctx context.Context, o fleet.Order, change func(*rollout.Rollout) error) (rollout.Rollout, error) {
	return carry(ctx, s, o, rolloutKey, func(r *rollout.Rollout, _ *fleet.Order) (bool, error) {
		was := *r
		err := change(r)
		return !reflect.DeepEqual(was, *r), err
	}, func(r rollout.Rollout, from Version, also *pb.TxnRequest) (Version, error) {
		return s.swap(ctx, rolloutKey, from, r, also)
	})
}

// rolloutAfter returns the rollout as some events leave it.
func (c *cache) rolloutAfter(events []*mvccpb.Event) (Rollout, error) {
	last := lastOf(events, rolloutKey)
	if last == nil {
		c.mu.RLock()
		defer c.mu.RUnlock()
		return c.rollout, nil
	} else if last.Type == mvccpb.Event_DELETE {
		return Rollout{}, nil
	}
	r, err := valueOf[rollout.Rollout](last.Kv)
	return Rollout{r, Version(last.Kv.ModRevision)}, err
}
