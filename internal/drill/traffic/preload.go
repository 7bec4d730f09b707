package traffic

import (
	"context"
	"fmt"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

const (
	preloadValue = 1 << 10
	// batchKeys is the most operations that etcd allows in a transaction.
	batchKeys       = 128
	batchesInFlight = 16
	// snapshotEvery is etcd's default number of entries between Raft snapshots.
	snapshotEvery = 10_000
	agedAbove     = 128 << 20
	agingInFlight = 128
)

func preloadKey(i int) string { return fmt.Sprintf("preload/%09d", i) }

func (t *Tenant) preloadKeys() int { return int((t.PreloadBytes + preloadValue - 1) / preloadValue) }

// eachBatch calls do with the number of a batch's first key, and its values end to end. They depend
// only on the cluster's name, so that every run and every contender gets the same data.
func (t *Tenant) eachBatch(ctx context.Context, do func(ctx context.Context, first int, values string) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(min(batchesInFlight, 2+t.preloadKeys()/batchKeys/100))
	for first := 0; first < t.preloadKeys() && inner.Err() == nil; first += batchKeys {
		group.Go(func() error {
			values := make([]byte, min(batchKeys, t.preloadKeys()-first)*preloadValue)
			_, _ = stream(uint64(first), string(t.Cluster)).Read(values) // never fails
			_, err := persist(inner, func(ctx context.Context) (struct{}, error) { return struct{}{}, do(ctx, first, string(values)) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (t *Tenant) preload(ctx context.Context) error {
	there, err := persist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return t.Client.Get(ctx, preloadKey(0), clientv3.WithRange(preloadKey(t.preloadKeys())), clientv3.WithCountOnly())
	})
	if err != nil || int(there.Count) == t.preloadKeys() {
		return err // an earlier run on this fleet has done it
	}
	err = t.eachBatch(ctx, func(ctx context.Context, first int, values string) error {
		puts := make([]clientv3.Op, len(values)/preloadValue)
		for i := range puts {
			puts[i] = clientv3.OpPut(preloadKey(first+i), values[i*preloadValue:][:preloadValue])
		}
		_, err := t.Client.Txn(ctx).Then(puts...).Commit()
		return err
	})
	if err != nil || t.PreloadBytes < agedAbove {
		return err
	}
	return t.age(ctx)
}

// age commits entries that change nothing, until every member has taken a Raft snapshot past the
// load. A boot replays the log since the last one, which would otherwise be up to 1.3 GB of batches
// that no long-lived cluster has.
func (t *Tenant) age(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(agingInFlight)
	for range snapshotEvery + 1 {
		group.Go(func() error {
			_, err := persist(ctx, func(ctx context.Context) (*clientv3.DeleteResponse, error) { return t.Client.Delete(ctx, t.prefix) })
			return err
		})
	}
	return group.Wait()
}

// checkPreload compares every byte, and counts the keys that are not as they were written.
func (t *Tenant) checkPreload(ctx context.Context) (int, error) {
	var bad atomic.Int64
	err := t.eachBatch(ctx, func(ctx context.Context, first int, values string) error {
		n := len(values) / preloadValue
		reply, err := t.Client.Get(ctx, preloadKey(first), clientv3.WithRange(preloadKey(first+n)))
		if err != nil {
			return err
		}
		want := make(map[string]string, n)
		for i := range n {
			want[preloadKey(first+i)] = values[i*preloadValue:][:preloadValue]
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
