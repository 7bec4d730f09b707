package traffic

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	preloadValue = 1 << 10
	// batchKeys is the most operations that etcd allows in a transaction.
	batchKeys       = 128
	batchesInFlight = 16
	// keysAhead is how many keys are written between two waits for every member.
	keysAhead = 500 * batchKeys
)

func preloadKey(i int) string { return fmt.Sprintf("preload/%09d", i) }

func (t *Tenant) preloadKeys() int { return int((t.PreloadBytes + preloadValue - 1) / preloadValue) }

// preloaded is a key's value. It depends only on the cluster's name, so that every run and every
// contender gets the same data.
func (t *Tenant) preloaded(i int) string {
	value := make([]byte, preloadValue)
	_, _ = stream(uint64(i), string(t.Cluster)).Read(value) // never fails
	return string(value)
}

// eachBatch calls do with the bounds of each batch of the numbers below preloadKeys, and pause after every keysAhead.
func (t *Tenant) eachBatch(ctx context.Context, pause func(context.Context), do func(ctx context.Context, first, end int) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(min(batchesInFlight, 2+t.preloadKeys()/batchKeys/100))
	for first := 0; first < t.preloadKeys() && inner.Err() == nil; first += batchKeys {
		if first > 0 && first%keysAhead == 0 {
			pause(inner)
		}
		group.Go(func() error {
			_, err := persist(inner, func(ctx context.Context) (struct{}, error) {
				return struct{}{}, do(ctx, first, min(first+batchKeys, t.preloadKeys()))
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// awaitMembers waits until each member has applied what is committed. A write waits only for the member that
// took it, so a slower one would fall gigabytes behind, and hold all of that in memory.
func (t *Tenant) awaitMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for _, member := range t.pinned {
		_, _ = member.Get(ctx, t.prefix) // Prepare finds one that does not answer
	}
}

func (t *Tenant) preload(ctx context.Context) error {
	there, err := persist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return t.Client.Get(ctx, preloadKey(0), clientv3.WithRange(preloadKey(t.preloadKeys())), clientv3.WithCountOnly())
	})
	if err != nil || int(there.Count) == t.preloadKeys() {
		return err // an earlier run on this fleet has done it
	}
	// Keys that were written in order would make every boot's index twice as quick to build.
	order := Random(0, string(t.Cluster)+"/preload").Perm(t.preloadKeys())
	first := slices.Index(order, 0) // key 0 stays the oldest, for faults that need an old page
	order[0], order[first] = 0, order[0]
	return t.eachBatch(ctx, t.awaitMembers, func(ctx context.Context, first, end int) error {
		if there.Count > 0 { // a load was interrupted, and a batch that is written twice takes twice the room
			reply, err := t.Client.Get(ctx, preloadKey(order[first]), clientv3.WithCountOnly(), clientv3.WithSerializable())
			if err != nil || reply.Count > 0 {
				return err
			}
		}
		var puts []clientv3.Op
		for _, i := range order[first:end] {
			puts = append(puts, clientv3.OpPut(preloadKey(i), t.preloaded(i)))
		}
		_, err := t.Client.Txn(ctx).Then(puts...).Commit()
		return err
	})
}

// checkPreload compares every byte, and counts the keys that are not as they were written.
func (t *Tenant) checkPreload(ctx context.Context) (int, error) {
	var bad atomic.Int64
	err := t.eachBatch(ctx, func(context.Context) {}, func(ctx context.Context, first, end int) error {
		reply, err := t.Client.Get(ctx, preloadKey(first), clientv3.WithRange(preloadKey(end)))
		if err != nil {
			return err
		}
		want := make(map[string]string, end-first)
		for i := first; i < end; i++ {
			want[preloadKey(i)] = t.preloaded(i)
		}
		for _, kv := range reply.Kvs {
			if value, ok := want[string(kv.Key)]; !ok || value != string(kv.Value) {
				bad.Add(1)
			}
			delete(want, string(kv.Key))
		}
		bad.Add(int64(len(want)))
		return nil
	})
	return int(bad.Load()), err
}
