package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/rpc"
)

// An event is written with its change, and outlives the record. It goes to the audit trail (audit.go). Release 0.1 would not
// list those, so until the fleet's version is raised, eventsPrefix has the last few of each record instead.
const eventsPrefix = "events/"

// othersPrefix has, under that, the changes that touch no record. They are kept apart, so that many backups push no order out.
const othersPrefix = "others/"

// Events returns those of a cluster, or with no name those of all and of the fleet, from the oldest.
func (s *Store) Events(ctx context.Context, name fleet.ClusterName) ([]fleet.Event, error) {
	if name != "" {
		own, _, ownErr := get[[]fleet.Event](ctx, s, eventsPrefix+clusterKey(name))
		adopting, _, err := get[[]fleet.Event](ctx, s, eventsPrefix+adoptionPrefix+string(name))
		others, _, othersErr := get[[]fleet.Event](ctx, s, eventsPrefix+othersPrefix+string(name))
		trail, trailErr := s.audited(ctx, auditOf(name))
		return inOrder(adopting, own, others, trail), cmp.Or(ownErr, err, othersErr, trailErr)
	}
	each, err := list[[]fleet.Event](ctx, s, eventsPrefix)
	trail, trailErr := s.audited(ctx, auditPrefix)
	return inOrder(append(each, trail)...), cmp.Or(err, trailErr)
}

// ListChange lists a change that has been made outside the records. It can't be taken back, so if the ledger does
// not answer, only the log has it.
func (s *Store) ListChange(ctx context.Context, cluster fleet.ClusterName, what string) {
	e := EventOf(ctx, what)
	e.Cluster = cluster
	logEvent(e)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), afterwardsTimeout)
	defer cancel()
	if err := s.listAlone(ctx, e); err != nil {
		slog.Warn("a change was not listed among the events", "what", e.What, "error", err)
	}
}

func (s *Store) listAlone(ctx context.Context, e fleet.Event) error {
	if s.FleetVersion() < fleet.Version02 {
		return update(ctx, s, eventsPrefix+othersPrefix+string(e.Cluster), func(events *[]fleet.Event) { *events = e.After(*events) })
	}
	writes, err := auditWrites(e)
	if err == nil {
		_, _, err = s.write(ctx, &pb.TxnRequest{Success: writes})
	}
	return err
}

// EventOf says that the caller has done something now.
func EventOf(ctx context.Context, what string) fleet.Event {
	const maxRunes = 1200 // more than a change of every field takes
	by := "operator"      // of its own accord
	if caller := rpc.Caller(ctx); caller.Role != "" {
		by = caller.String()
	}
	return fleet.Event{At: time.Now().UTC().Truncate(time.Millisecond), By: by, What: fmt.Sprintf("%.*s", maxRunes, what)}
}

func inOrder(each ...[]fleet.Event) []fleet.Event {
	events := slices.Concat(each...)
	slices.SortStableFunc(events, func(a, b fleet.Event) int { return a.At.Compare(b.At) })
	return events
}

// listEvent returns the write that adds an event to those of a record, if there is one.
func (s *Store) listEvent(key string, e fleet.Event, kept []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
	earlier, _, err := firstOf[[]fleet.Event](s, kept)
	if err != nil || e.What == "" {
		return nil, err
	} else if s.FleetVersion() >= fleet.Version02 {
		return auditWrites(e)
	}
	value, err := encode(e.After(earlier), "")
	return []*pb.RequestOp{putOp(eventsPrefix+key, value)}, err
}

func logEvent(e fleet.Event) {
	if e.What != "" {
		slog.Info("changed", "by", e.By, "cluster", e.Cluster, "what", e.What)
	}
}
