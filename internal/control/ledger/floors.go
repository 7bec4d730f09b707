package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
)

const (
	// clustersPerBatch keeps one log entry near 50 KB, so that a decision behind it waits little.
	clustersPerBatch = 400
	// olderGenerations is how many generations before the newest keep their floors.
	olderGenerations = 2
)

// Floors reads a cluster's checkpointed floors linearizably. The map is never nil.
func (s *Store) Floors(ctx context.Context, uid fleet.ClusterUID) (fleet.Floors, error) {
	floors := fleet.Floors{}
	// Release 2d3517c kept each cluster's under a key of its own.
	found, err := s.readFloors(ctx, under(pagesOf(uid)), oneKey(floorsKey(uid)))
	if err != nil {
		return floors, err
	}
	for _, kv := range found.Responses[0].GetResponseRange().Kvs {
		p, err := s.readPage(kv, uid)
		if err != nil {
			return floors, err
		}
		floors.Merge(p[uid])
	}
	for _, kv := range found.Responses[1].GetResponseRange().Kvs {
		old, err := valueOf[fleet.Floors](kv)
		if err != nil {
			return floors, s.noteNewer(err)
		}
		floors.Merge(old)
	}
	return floors, nil
}

// readFloors shares its round with other reads. It may show a checkpoint that is not settled, whose floors are true all the same.
func (s *Store) readFloors(ctx context.Context, ranges ...*pb.RangeRequest) (*pb.TxnResponse, error) {
	txn := new(pb.TxnRequest)
	for _, keys := range ranges {
		keys.Serializable, txn.Success = true, append(txn.Success, rangeOp(keys))
	}
	server, err := s.synced(ctx)
	if err != nil {
		return nil, err
	} else if s.replica.open.Load() != server {
		return nil, errRestarted
	}
	return server.Txn(ctx, txn)
}

func (s *Store) readPage(kv *mvccpb.KeyValue, only fleet.ClusterUID) (page, error) {
	p, err := decodePage(kv, only)
	return p, s.noteNewer(err)
}

// noteNewer makes the operator stand aside if the error is of a value that is too new for it.
func (s *Store) noteNewer(err error) error {
	if errors.Is(err, errNewer) {
		s.outdated.Store(&err)
	}
	return err
}

// CheckpointFloors raises the stored floors, and writes no page that has no news.
func (s *Store) CheckpointFloors(ctx context.Context, floors map[fleet.ClusterUID]fleet.Floors) error {
	news := map[string]page{}
	for uid, f := range floors {
		key := pagesOf(uid) + string(s.replica.self)
		if news[key] == nil {
			news[key] = page{}
		}
		news[key][uid] = f
	}
	pagesPerBatch := max(1, clustersPerBatch*len(news)/max(1, len(floors)))
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(news)), pagesPerBatch) {
		if err := s.checkpoint(ctx, keys, news); err != nil {
			return err
		}
	}
	return nil
}

// checkpoint swaps each page by itself, since a write that was given up on may still take effect.
func (s *Store) checkpoint(ctx context.Context, keys []string, news map[string]page) error {
	for range maxSwaps {
		txn, err := s.raises(ctx, keys, news)
		if err != nil || len(txn.Success) == 0 {
			return err
		}
		reply, _, err := s.write(ctx, txn)
		if err != nil || !slices.ContainsFunc(reply.Responses, func(r *pb.ResponseOp) bool { return !r.GetResponseTxn().Succeeded }) {
			return err
		}
	}
	return fmt.Errorf("the floors changed under %d attempts to raise them", maxSwaps)
}

// raises returns a swap for each page that has news.
func (s *Store) raises(ctx context.Context, keys []string, news map[string]page) (*pb.TxnRequest, error) {
	reads, swaps := new(pb.TxnRequest), new(pb.TxnRequest)
	for _, key := range keys {
		reads.Success = append(reads.Success, rangeOp(oneKey(key)))
	}
	found, _, err := s.write(ctx, reads) // etcd serves a transaction without writes as one read
	if err != nil {
		return nil, err
	}
	for i, key := range keys {
		p, version := page{}, Version(0)
		for _, kv := range found.Responses[i].GetResponseRange().Kvs {
			if p, err = s.readPage(kv, ""); err != nil {
				return nil, err
			}
			version = Version(kv.ModRevision)
		}
		had := len(p)
		maps.DeleteFunc(p, func(uid fleet.ClusterUID, _ fleet.Floors) bool {
			return news[key][uid] == nil && s.cache.deleted(uid, version)
		})
		changed := len(p) != had
		for uid, floors := range news[key] {
			if next := raise(p[uid], floors, s.cache.openedOf(uid)); !maps.Equal(p[uid], next) {
				p[uid], changed = next, true
			}
		}
		if changed {
			swaps.Success = append(swaps.Success, putIfAt(key, version, p.encode()))
		}
	}
	return swaps, nil
}

// deleted reports whether a cluster that had been created by that version is no longer on record.
func (c *cache) deleted(uid fleet.ClusterUID, by Version) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, exists := c.opened[uid]
	return !exists && c.revision >= int64(by)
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
	maps.DeleteFunc(next, func(id fleet.FloorKey, _ fleet.Floor) bool {
		return id.Generation()+olderGenerations < newest && (opened == 0 || id.Generation() < opened)
	})
	return next
}
