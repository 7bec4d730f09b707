package ledger

import (
	"context"
	"log/slog"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
)

// eventsPrefix has the last changes that orders made to each record. They are written with the change, and outlive the record.
const eventsPrefix = "events/"

// Events returns those of a cluster, or with no name those of all and of the fleet, from the oldest.
func (s *Store) Events(ctx context.Context, name fleet.ClusterName) ([]fleet.Event, error) {
	if name != "" {
		events, _, err := get[[]fleet.Event](ctx, s, eventsPrefix+clusterKey(name))
		return events, err
	}
	each, err := list[[]fleet.Event](ctx, s, eventsPrefix)
	events := slices.Concat(each...)
	slices.SortStableFunc(events, func(a, b fleet.Event) int { return a.At.Compare(b.At) })
	return events, err
}

// listEvent returns the write that adds an event to those of a record, if there is one.
func (s *Store) listEvent(key string, e fleet.Event, kept []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
	earlier, _, err := firstOf[[]fleet.Event](s, kept)
	if err != nil || e.What == "" {
		return nil, err
	}
	value, err := encode(e.After(earlier), "")
	return []*pb.RequestOp{putOp(eventsPrefix+key, value)}, err
}

func logEvent(e fleet.Event) {
	if e.What != "" {
		slog.Info("changed", "by", e.By, "cluster", e.Cluster, "what", e.What)
	}
}
