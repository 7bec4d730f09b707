package member

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/lab/known"
)

// etcd's Go client holds a lock, or leads, as soon as it reads that no key is older than its own.
func TestAfterAnOverrideNoWaiterReadsThatNobodyIsAhead(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	old := c.form(1)[0]
	serve(time.Hour, old)
	members := c.override(old, time.Hour)
	serve(time.Hour, members...)
	ahead := func(of int64) *pb.RangeRequest {
		return &pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("lock0"), MaxCreateRevision: of - 1}
	}
	const lostPut = 5
	for _, p := range members {
		kv := pb.NewKVClient(p.dial(c.tenant))
		var put *pb.PutResponse
		eventually(t, func() (err error) { put, err = kv.Put(c.context(), &pb.PutRequest{Key: key}); return err })
		inTxn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: ahead(lostPut)}}}}
		byChange := &pb.RangeRequest{Key: key, MaxModRevision: lostPut - 1} // as its RWMutex asks
		for _, err := range []error{errOf(kv.Range(c.context(), ahead(lostPut))), errOf(kv.Range(c.context(), byChange)), errOf(kv.Txn(c.context(), inTxn))} {
			require.Equal(t, codes.Unavailable, status.Code(err))
			require.ErrorContains(t, err, "until every earlier lease has ended")
		}
		require.NoError(t, errOf(kv.Range(c.context(), ahead(put.Header.Revision))), "a revision of the new history")
	}
}

// The waiter lists the queue, and takes the lock if no key in it is older than its own. The override has lost both keys.
func TestAfterAnOverrideNoWaiterThatListsItsQueueFindsItEmpty(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	old := c.form(1)[0]
	serve(time.Hour, old)
	old.kill()
	survivor := c.place(1)
	require.NoError(t, os.CopyFS(survivor.Volume, os.DirFS(old.Volume)))
	serve(time.Hour, old.run())
	client := old.client()
	c.put(client, "lock/holder", "", clientv3.WithLease(c.tenantLease(client, 3600)))
	own := c.put(client, "lock/waiter", "", clientv3.WithLease(c.tenantLease(client, 3600)))
	old.kill()
	old.Volume = survivor.Volume
	members := c.override(old, time.Hour)
	serve(time.Hour, members...)

	kv := pb.NewKVClient(members[0].dial(c.tenant))
	var result error
	eventually(t, func() error {
		queue, err := kv.Range(c.context(), &pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("lock0")})
		if err == nil && !slices.ContainsFunc(queue.Kvs, func(kv *mvccpb.KeyValue) bool { return kv.CreateRevision < own }) {
			result = errors.New("the waiter reads that nobody is ahead, while the holder's lease has most of an hour left")
		} else if strings.Contains(status.Convert(err).Message(), "until every earlier lease has ended") {
			return nil
		}
		return err
	})
	known.Bug{Name: "a-waiters-listing-gives-a-lock-two-holders", Symptom: "nobody is ahead"}.Always(t, result)
}
