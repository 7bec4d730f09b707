package member

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"requorum/internal/lab/known"
	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// txnsBy is a KV service whose transactions go through a function.
type txnsBy struct {
	pb.KVClient
	txn func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)
}

func (k txnsBy) Txn(ctx context.Context, r *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	return k.txn(ctx, r)
}

func queuesOver(g *livegate.Gate, txn func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)) queues {
	return queues{member: &member{gate: g}, local: &clientv3.Client{KV: clientv3.NewKVFromKVClient(txnsBy{txn: txn}, nil)}}
}

func TestACancelledCallLeavesItsQueueOnlyThroughAnOpenGate(t *testing.T) {
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		var deletions atomic.Int64
		q := queuesOver(g, func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
			deletions.Add(1)
			return new(pb.TxnResponse), nil
		})
		e.lapsed.Store(true)
		go q.leave(t.Context(), &place{key: "k/1"})
		time.Sleep(10 * time.Minute)
		require.Zero(t, deletions.Load())
		e.lapsed.Store(false)
		g.Wake()
		time.Sleep(time.Second)
		require.EqualValues(t, 1, deletions.Load())
	})
}

// Each call is cancelled while its put is on its way, and the second put comes before the first call's deletion.
func TestTwoCancelledCallsUnderOneLeaseLeaveNoLock(t *testing.T) {
	t.Parallel()
	c, client := servingAlone(t)
	kv, lease, g := pb.NewKVClient(client.ActiveConnection()), c.tenantLease(client, 3600), livegate.New(new(standIn))
	require.NoError(t, g.Grant(1, api.Now(), time.Hour))
	deletions := make(chan *pb.TxnRequest, 2)
	var left int
	for range 2 {
		call, cancel := context.WithCancel(c.context())
		_, err := queuesOver(g, func(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
			if len(r.Compare) > 0 {
				deletions <- r
				return new(pb.TxnResponse), nil
			}
			cancel()
			return kv.Txn(ctx, r)
		}).take(call, key, int64(lease), nil)
		cancel()
		if err != nil {
			require.ErrorIs(t, err, context.Canceled)
			left++
		}
	}
	for range left {
		require.NoError(t, errOf(kv.Txn(c.context(), <-deletions)))
	}
	queue, err := client.Get(c.context(), "k/", clientv3.WithPrefix())
	require.NoError(t, err)
	var result error
	if queue.Count > 0 {
		result = fmt.Errorf("%s still holds the lock", queue.Kvs[0].Key)
	}
	known.Bug{Name: "two-cancelled-calls-kept-a-lock", Symptom: "still holds the lock"}.Always(t, result)
}
