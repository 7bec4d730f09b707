package traffic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/agedfile"
)

// A database that has only been loaded lies on its disk in order. A real one has been written to for days, and its
// compactions have scattered its pages. That makes anything which walks it many times slower, unless it is in memory.

// updatesPerCompaction is an hour's writes at the customer's mean rate, of 7.5 a second.
const updatesPerCompaction = 27_000

// Age preloads the cluster, and then writes each key once more, in random order, with a compaction after every
// updatesPerCompaction. The last updates are left for the run's first compaction. It goes on where an earlier call stopped.
func (t *Tenant) Age(ctx context.Context) error {
	if err := t.preload(ctx); err != nil {
		return fmt.Errorf("preloading %s: %w", t.Cluster, err)
	}
	order := Random(0, string(t.Cluster)+"/age").Perm(t.preloadKeys())
	if len(order) == 0 {
		return nil
	}
	if done, err := persist(ctx, func(ctx context.Context) (bool, error) { return t.updated(ctx, order[len(order)-1]) }); done || err != nil {
		return err
	}
	for round := range slices.Chunk(order, updatesPerCompaction) {
		last, err := t.update(ctx, round)
		if err == nil && last != 0 && len(round) == updatesPerCompaction {
			_, err = persist(ctx, func(ctx context.Context) (struct{}, error) {
				return struct{}{}, t.compact(ctx, last, clientv3.WithCompactPhysical())
			})
			t.awaitMembers(ctx)
		}
		if err != nil {
			return fmt.Errorf("ageing %s: %w", t.Cluster, err)
		}
	}
	return nil
}

// update writes the keys that have been written only once again, with the same values. It returns the revision
// of one of the last writes, or zero if it made none.
func (t *Tenant) update(ctx context.Context, keys []int) (fleet.Revision, error) {
	var last atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesInFlight)
	for batch := range slices.Chunk(keys, batchKeys) {
		group.Go(func() error {
			_, err := persist(ctx, func(ctx context.Context) (none struct{}, _ error) {
				if done, err := t.updated(ctx, batch[0]); done || err != nil {
					return none, err
				}
				var puts []clientv3.Op
				for _, i := range batch {
					puts = append(puts, clientv3.OpPut(preloadKey(i), t.preloaded(i)))
				}
				reply, err := t.Client.Txn(ctx).Then(puts...).Commit()
				if err == nil {
					last.Store(reply.Header.Revision)
				}
				return none, err
			})
			return err
		})
	}
	err := group.Wait()
	return fleet.Revision(last.Load()), err
}

func (t *Tenant) updated(ctx context.Context, key int) (bool, error) {
	reply, err := t.Client.Get(ctx, preloadKey(key), clientv3.WithKeysOnly())
	return err == nil && len(reply.Kvs) == 1 && reply.Kvs[0].Version > 1, err
}

// compact passes if an earlier try has done it.
func (t *Tenant) compact(ctx context.Context, at fleet.Revision, options ...clientv3.CompactOption) error {
	_, err := t.Client.Compact(ctx, int64(at), options...)
	if errors.Is(err, rpctypes.ErrCompacted) {
		return nil
	}
	return err
}

// KeepCompacting compacts as kube-apiserver does, until ctx ends: at each tick, up to the revision of the tick before.
// Each cluster begins at a time of its own. A compaction that fails is left to the next.
func (t *Tenant) KeepCompacting(ctx context.Context, every time.Duration) {
	wait := time.Duration(Random(t.Seed, string(t.Cluster)+"/compactions").Int64N(int64(every)))
	for upTo := t.first; sleep(ctx, wait); wait = every {
		t.mu.Lock()
		now := t.watched
		t.mu.Unlock()
		// Its end is waited for, so that none comes while the history is read back.
		attempt, cancel := context.WithTimeout(context.WithoutCancel(ctx), Timeout)
		_ = t.compact(attempt, upTo)
		cancel()
		upTo = now
	}
}

// AgeFile gives a stopped member's empty database the rows that Age would leave, which takes seconds for each GB and not
// minutes. Every member of a cluster gets the same rows. Age then finds nothing to do.
func AgeFile(path string, cluster fleet.ClusterName, preloadBytes int64) error {
	t := &Tenant{Config: Config{Cluster: cluster, PreloadBytes: preloadBytes}}
	keys := t.preloadKeys()
	if keys == 0 {
		return nil
	}
	// The first versions of the last keys to be updated are still there, for the run's first compaction. Each lies among other rows.
	order, stale := Random(0, string(cluster)+"/age").Perm(keys), keys%updatesPerCompaction
	type row struct{ key, version int32 }
	all := make([]row, keys, keys+stale)
	for i, key := range order {
		all[i] = row{int32(key), 2}
		if i >= keys-stale {
			all[i].version, all = 1, append(all, row{int32(key), 2})
		}
	}
	Random(0, string(cluster)+"/rows").Shuffle(keys, func(i, j int) { all[i], all[j] = all[j], all[i] })
	return agedfile.Write(path, len(all), func(n int) *mvccpb.KeyValue {
		key := int(all[n].key)
		return &mvccpb.KeyValue{Key: []byte(preloadKey(key)), Value: []byte(t.preloaded(key)), CreateRevision: 2 + int64(key), Version: int64(all[n].version)}
	})
}
