package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
)

const (
	// auditPrefix has a key for each event, under its cluster's name. unstoredPrefix has it again until the backup store does.
	auditPrefix, unstoredPrefix = "audit/", "unstored/"
	// keptEvents take about 25 MB. They are 25 for each cluster of the largest fleet, and years' worth for most.
	keptEvents = 100_000
	// eventsAtOnce keeps a write, and an object in the store, small.
	eventsAtOnce = 1000
)

// auditWrites returns those that list an event.
func auditWrites(e fleet.Event) ([]*pb.RequestOp, error) {
	id := e.At.UTC().Format("20060102T150405.000Z") + "-" + rand.Text()[:8]
	value, err := encode(e, "")
	return []*pb.RequestOp{putOp(auditOf(e.Cluster)+id, value), putOp(unstoredPrefix+id, value)}, err
}

func auditOf(name fleet.ClusterName) string { return auditPrefix + string(name) + "/" }

// audited returns the events under a prefix, in the order in which they were written.
func (s *Store) audited(ctx context.Context, prefix string) ([]fleet.Event, error) {
	kvs, err := s.read(ctx, under(prefix))
	events := make([]fleet.Event, len(kvs))
	for i, kv := range oldestFirst(kvs) {
		if events[i], err = valueOf[fleet.Event](kv); err != nil {
			break
		}
	}
	return events, err
}

func oldestFirst(kvs []*mvccpb.KeyValue) []*mvccpb.KeyValue {
	slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	return kvs
}

// StoreEvents gives put the events that the backup store lacks, in batches, and then drops the ledger's oldest beyond
// keptEvents. If put's success is not heard of, an event is given again, with the same ID.
func (s *Store) StoreEvents(ctx context.Context, put func(context.Context, []fleet.StoredEvent) error) error {
	return s.storeEvents(ctx, put, keptEvents)
}

func (s *Store) storeEvents(ctx context.Context, put func(context.Context, []fleet.StoredEvent) error, keep int) error {
	// An event that is added meanwhile is among the newest, and so is not dropped before it is stored.
	unstored, err := s.read(ctx, under(unstoredPrefix))
	if err != nil || len(unstored) == 0 {
		return err
	}
	for kvs := range slices.Chunk(unstored, eventsAtOnce) {
		batch := make([]fleet.StoredEvent, len(kvs))
		for i, kv := range kvs {
			e, unreadable := valueOf[fleet.Event](kv)
			batch[i], err = fleet.StoredEvent{ID: string(kv.Key[len(unstoredPrefix):]), Event: e}, errors.Join(err, unreadable)
		}
		if err == nil {
			err = put(ctx, batch)
		}
		if err == nil {
			err = s.deleteAll(ctx, kvs)
		}
		if err != nil {
			return err
		}
	}
	return s.trimEvents(ctx, keep)
}

// trimEvents lets a tenth more gather first, since finding the oldest takes a reading of all.
func (s *Store) trimEvents(ctx context.Context, keep int) error {
	all := under(auditPrefix)
	all.CountOnly = true
	counted, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{rangeOp(all)}})
	if err != nil || int(counted.Responses[0].GetResponseRange().Count) <= keep+keep/10 {
		return err
	}
	all.CountOnly, all.KeysOnly = false, true
	kvs, err := s.read(ctx, all)
	for old := range slices.Chunk(oldestFirst(kvs)[:max(len(kvs)-keep, 0)], eventsAtOnce) {
		if err := s.deleteAll(ctx, old); err != nil {
			return err
		}
	}
	return err
}

func (s *Store) deleteAll(ctx context.Context, kvs []*mvccpb.KeyValue) error {
	txn := new(pb.TxnRequest)
	for _, kv := range kvs {
		txn.Success = append(txn.Success, deleteOp(oneKey(string(kv.Key))))
	}
	_, _, err := s.write(ctx, txn)
	return err
}
