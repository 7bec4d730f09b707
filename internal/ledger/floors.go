package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"requorum/internal/fleet"
)

const (
	// floorsPerBatch keeps one log entry near 50 KB, so that a decision behind it waits little.
	floorsPerBatch  = 128
	batchesInFlight = 4
	// olderGenerations is how many generations before the newest keep their floors.
	olderGenerations = 2
)

// Floors reads a cluster's checkpointed floors linearizably. The map is never nil.
func (s *Store) Floors(ctx context.Context, uid fleet.ClusterUID) (fleet.Floors, error) {
	floors, _, err := get[fleet.Floors](ctx, s, floorsKey(uid))
	if floors == nil {
		floors = fleet.Floors{}
	}
	return floors, err
}

// CheckpointFloors raises the stored floors, and writes nothing for a cluster that has no news.
func (s *Store) CheckpointFloors(ctx context.Context, floors map[fleet.ClusterUID]fleet.Floors) error {
	var batches errgroup.Group
	batches.SetLimit(batchesInFlight)
	for uids := range slices.Chunk(slices.Sorted(maps.Keys(floors)), floorsPerBatch) {
		batches.Go(func() error { return s.checkpoint(ctx, uids, floors) })
	}
	return batches.Wait()
}

// checkpoint swaps each cluster's floors by itself, so that a lost race repeats only that cluster.
func (s *Store) checkpoint(ctx context.Context, uids []fleet.ClusterUID, news map[fleet.ClusterUID]fleet.Floors) error {
	for range maxSwaps {
		changed, txn, err := s.raises(ctx, uids, news)
		if err != nil || len(changed) == 0 {
			return err
		}
		reply, _, err := s.write(ctx, txn)
		if err != nil {
			return err
		}
		uids = nil
		for i, uid := range changed {
			if !reply.Responses[i].GetResponseTxn().Succeeded {
				uids = append(uids, uid)
			}
		}
		if len(uids) == 0 {
			return nil
		}
	}
	return fmt.Errorf("the floors of %d clusters changed under %d attempts to raise them", len(uids), maxSwaps)
}

// raises returns the clusters that have news, and a swap for each.
func (s *Store) raises(ctx context.Context, uids []fleet.ClusterUID, news map[fleet.ClusterUID]fleet.Floors) ([]fleet.ClusterUID, *pb.TxnRequest, error) {
	reads, swaps := new(pb.TxnRequest), new(pb.TxnRequest)
	for _, uid := range uids {
		reads.Success = append(reads.Success, rangeOp(oneKey(floorsKey(uid))))
	}
	found, _, err := s.write(ctx, reads) // etcd serves a transaction without writes as one read
	if err != nil {
		return nil, nil, err
	}
	var changed []fleet.ClusterUID
	for i, uid := range uids {
		var old fleet.Floors
		var version Version
		for _, kv := range found.Responses[i].GetResponseRange().Kvs {
			if old, err = valueOf[fleet.Floors](kv); err != nil {
				return nil, nil, err
			}
			version = Version(kv.ModRevision)
		}
		next := raise(old, news[uid], s.cache.openedOf(uid))
		if maps.Equal(old, next) {
			continue
		}
		value, err := encode(next, "")
		if err != nil {
			return nil, nil, err
		}
		changed, swaps.Success = append(changed, uid), append(swaps.Success, putIfAt(floorsKey(uid), version, value))
	}
	return changed, swaps, nil
}

// raise merges floors and drops those of old generations. The generation that last opened, if it
// is known, keeps its floors however many later ones were abandoned: the next verdict needs them.
func raise(old, news fleet.Floors, opened fleet.Generation) fleet.Floors {
	next := make(fleet.Floors, len(old))
	next.Merge(old)
	next.Merge(news)
	var newest fleet.Generation
	for id := range next {
		newest = max(newest, id.Generation())
	}
	maps.DeleteFunc(next, func(id fleet.MemberID, _ fleet.Floor) bool {
		return id.Generation()+olderGenerations < newest && (opened == 0 || id.Generation() < opened)
	})
	return next
}
