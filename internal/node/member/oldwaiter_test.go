package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
