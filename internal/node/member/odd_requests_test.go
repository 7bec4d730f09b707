package member

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/livegate"
)

var anySize = grpc.MaxCallRecvMsgSize(1 << 30)

func servingAlone(t *testing.T) (*cluster, *clientv3.Client) {
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	return c, p.client()
}

func TestASortWithNoOrderIsOfEveryKey(t *testing.T) {
	t.Parallel()
	c, client := servingAlone(t)
	for _, key := range []string{"k4", "k3", "k2", "k1"} {
		c.put(client, key, "v")
	}
	kv, oldest := pb.NewKVClient(client.ActiveConnection()), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), SortTarget: pb.RangeRequest_MOD, Limit: 1}
	plain, err := kv.Range(c.context(), oldest)
	require.NoError(t, err)
	require.Equal(t, "k4", string(plain.Kvs[0].Key))

	nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: oldest}}}}
	written, err := kv.Txn(c.context(), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}}, {Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("x")}}},
	}})
	require.NoError(t, err)
	require.Equal(t, "k4", string(written.Responses[0].GetResponseTxn().Responses[0].GetResponseRange().Kvs[0].Key))

	stream, err := kv.RangeStream(c.context(), oldest)
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.Unimplemented, status.Code(err), "as with any other sort")
}

func TestAStreamedReadOfANegativeRevisionIsOfOneRevision(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, client := servingAlone(t)
	// The keys outweigh what the connection holds, so the last is read after the put below.
	const keys = 40
	var last int64
	for i := range keys {
		last = c.put(client, fmt.Sprintf("k%02d", i), string(make([]byte, 1<<20)))
	}
	stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(c.context(), &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Revision: -1}, anySize)
	require.NoError(t, err)
	var got []*mvccpb.KeyValue
	for len(got) < keys {
		chunk, err := stream.Recv()
		require.NoError(t, err)
		if got == nil {
			c.put(client, fmt.Sprintf("k%02d", keys-1), "later")
		}
		got = append(got, chunk.RangeResponse.Kvs...)
	}
	require.Equal(t, last, got[keys-1].ModRevision)
}

func TestAWatchGetsNoEventOfAnEarlierOneWithItsID(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, client := servingAlone(t)
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(c.context(), anySize)
	require.NoError(t, err)
	next := func() *pb.WatchResponse {
		r, err := stream.Recv()
		require.NoError(t, err)
		return r
	}
	create := func(id int64, key, end string) *pb.WatchResponse {
		r := &pb.WatchCreateRequest{WatchId: id, Key: []byte(key), RangeEnd: []byte(end)}
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}))
		return next()
	}
	require.True(t, create(1, "b", "a").Canceled, "an empty range")
	require.EqualValues(t, 1, create(1, "old", "").WatchId)
	require.True(t, create(1, "other", "").Canceled, "an ID that is in use")
	require.EqualValues(t, 0, create(0, "other", "").WatchId)
	require.EqualValues(t, 2, create(0, "other", "").WatchId)

	for range 60 { // more than the connection holds, so that some wait inside etcd
		c.put(client, "old", string(make([]byte, 1<<20)))
	}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}}))
	c.put(client, "meanwhile", "")
	for r := next(); ; r = next() {
		if require.EqualValues(t, 1, r.WatchId); r.Canceled {
			break
		}
	}
	require.EqualValues(t, 1, create(1, "new", "").WatchId)
	c.put(client, "new", "v")
	r := next()
	require.EqualValues(t, 1, r.WatchId)
	require.Equal(t, "new", string(r.Events[0].Kv.Key))
}

func TestAWatchFromNowBeginsJustAfterTheRevisionOfItsReply(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, client := servingAlone(t)
	ctx, stop := context.WithCancel(c.context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 32 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = client.Put(ctx, "k", "") // every revision is one of these
			}
		})
	}
	var watchers errgroup.Group
	end := time.Now().Add(3 * time.Second)
	for range 32 {
		watchers.Go(func() error {
			for time.Now().Before(end) {
				own, cancel := context.WithCancel(ctx)
				watcher := clientv3.NewWatcher(client) // with a stream of its own
				watch := watcher.Watch(own, "k", clientv3.WithCreatedNotify())
				created, first := <-watch, <-watch
				cancel()
				_ = watcher.Close() // it has been cancelled
				if len(first.Events) == 0 || first.Events[0].Kv.ModRevision != created.Header.Revision+1 {
					return fmt.Errorf("it was created at %v, and began with %+v", created.Header, first)
				}
			}
			return nil
		})
	}
	require.NoError(t, watchers.Wait())
}

// etcd's Go client resumes such a watch at the revision of its creation, and not after it.
func TestAWatchFromNowThatResumesGetsNothingFromBefore(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.put(client, "k", "before")
	watch := client.Watch(c.context(), "k", clientv3.WithCreatedNotify())
	require.True(t, (<-watch).Created)
	p.kill()
	serve(time.Hour, p.run())
	c.put(p.client(), "k", "after")

	first := <-watch
	require.NotEmpty(t, first.Events, first.Err())
	var result error
	if value := string(first.Events[0].Kv.Value); value != "after" {
		result = fmt.Errorf("it got the write %s it began", value)
	}
	known.Bug{Name: "a-watch-from-now-resumes-early", Symptom: "the write before it began"}.Always(t, result)
}

func TestAWatchFromNowThatIsSentAwayGetsNothingFromBefore(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	var values []string
	for range 10 { // a starved member stops without waiting for its streams
		client := p.client()
		c.put(client, "k", "before")
		touched, other := client.Watch(c.context(), "k", clientv3.WithPrefix()), client.Watch(c.context(), "other")
		p.signal(syscall.SIGTERM)
		<-p.exited
		serve(time.Hour, p.run())
		c.put(client, "k", "after")
		c.put(client, "other", "")
		require.NotEmpty(t, (<-other).Events, "a watch that resumes rightly is sent no progress")
		first := <-touched
		if first.IsProgressNotify() {
			first = <-touched
		}
		require.NotEmpty(t, first.Events, first.Err())
		if values = append(values, string(first.Events[0].Kv.Value)); slices.Contains(values, "after") {
			break
		}
	}
	require.Contains(t, values, "after")
}

func TestAReadOfKeysOnlyHasTheirLeases(t *testing.T) {
	t.Parallel()
	c, client := servingAlone(t)
	ctx := c.context()
	lease, err := client.Grant(ctx, 600)
	require.NoError(t, err)
	require.NoError(t, errOf(client.Put(ctx, "k", "v", clientv3.WithLease(lease.ID))))
	for i := range 70 { // k is then in the second part that is read
		c.put(client, fmt.Sprint("a", i), "v")
	}
	all, err := client.Get(ctx, "a", clientv3.WithFromKey(), clientv3.WithKeysOnly())
	require.NoError(t, err)
	require.Zero(t, all.Kvs[69].Lease)
	keys := clientv3.OpGet("k", clientv3.WithKeysOnly())
	plain, err := client.Do(ctx, keys)
	require.NoError(t, err)
	written, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Version("k"), "=", 0)).
		Else(clientv3.OpPut("x", ""), clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("k"), keys}, nil)).Commit()
	require.NoError(t, err)
	nested := written.Responses[1].GetResponseTxn().Responses
	require.Equal(t, "v", string(nested[0].GetResponseRange().Kvs[0].Value))
	stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: key, KeysOnly: true})
	require.NoError(t, err)
	chunk, err := stream.Recv()
	require.NoError(t, err)
	for _, kv := range []*mvccpb.KeyValue{all.Kvs[70], plain.Get().Kvs[0], nested[1].GetResponseRange().Kvs[0], chunk.RangeResponse.Kvs[0]} {
		require.EqualValues(t, lease.ID, kv.Lease)
		require.Empty(t, kv.Value)
	}
}

func TestEachOfManyCompactedWatchesIsToldOnce(t *testing.T) {
	t.Parallel()
	c, client := servingAlone(t)
	old := c.put(client, "k", "old")
	require.NoError(t, errOf(client.Compact(c.context(), c.put(client, "k", "new"))))
	stream, err := pb.NewWatchClient(client.ActiveConnection()).Watch(c.context())
	require.NoError(t, err)
	const watches = 1000
	for range watches {
		create := &pb.WatchCreateRequest{Key: key, StartRevision: old}
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	}
	for told := map[int64]bool{}; len(told) < watches; {
		r, err := stream.Recv()
		require.NoError(t, err)
		if r.Canceled {
			require.False(t, told[r.WatchId], "a second cancellation")
			told[r.WatchId] = true
		}
	}
}

func TestRolesDoNotGrowPastTheQuota(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.tuning.QuotaBytes = 1 << 20
	p := c.form(1)[0]
	serve(time.Hour, p)
	client, name := p.client(), func(i int) string { return fmt.Sprint(i, longName[10:]) }
	var err error
	for i := 0; i < 300 && err == nil; i++ {
		err = errOf(client.RoleAdd(c.context(), name(i)))
	}
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.NoError(t, errOf(client.RoleDelete(c.context(), name(0))))
}

func TestNoProgressPassesTheEventsOfAWatchThatIsBeingCreated(t *testing.T) {
	var ids livegate.WatchIDs
	create, progress := &pb.WatchCreateRequest{}, &pb.WatchResponse{WatchId: clientv3.InvalidWatchID}
	ids.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	require.True(t, ids.Misleads(progress))
	require.False(t, ids.Misleads(&pb.WatchResponse{WatchId: clientv3.InvalidWatchID, Created: true, Canceled: true}))
	ids.Response(&pb.WatchResponse{WatchId: create.WatchId, Created: true})
	require.False(t, ids.Misleads(progress))
}
