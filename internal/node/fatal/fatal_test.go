package fatal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/lease"
	betesting "go.etcd.io/etcd/server/v3/storage/backend/testing"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
)

// oneLease has lease 1 alone, and lets a key name any.
type oneLease struct{ lease.FakeLessor }

func (*oneLease) Lookup(id lease.LeaseID) *lease.Lease {
	if id == 1 {
		return lease.NewLease(id, 60)
	}
	return nil
}

func TestAPutCanNotKeepALeaseThatIsMissing(t *testing.T) {
	t.Parallel()
	be, _ := betesting.NewDefaultTmpBackend(t)
	defer betesting.Close(t, be)
	leases := new(oneLease)
	kv := mvcc.NewStore(zap.NewNop(), be, leases, mvcc.StoreConfig{})
	defer kv.Close()
	for id, key := range []string{"plain", "leased", "orphan"} {
		kv.Put([]byte(key), nil, lease.LeaseID(id))
	}
	for key, want := range map[string]error{"plain": nil, "leased": nil, "absent": nil, "orphan": lease.ErrLeaseNotFound} {
		put := &pb.PutRequest{Key: []byte(key), IgnoreLease: true}
		ops := []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}
		nested := []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: ops}}}}
		require.Equal(t, want, Entry(&pb.InternalRaftRequest{Put: put}, kv, leases), key)
		require.Equal(t, want, Entry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: nested}}, kv, leases), key)
		require.NoError(t, Entry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Failure: nested}}, kv, leases), "a branch that is not taken")
	}
	require.NoError(t, Entry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("orphan")}}, kv, leases))
}

// Every member runs the check as it applies the entry. It is timed by the CPU, so the machine's load does not count.
func TestAWideTransactionIsCheckedInLinearTime(t *testing.T) {
	used := func() time.Duration {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
		return time.Duration(now.Nano())
	}
	var deletions, puts []*pb.RequestOp
	for i := range 50_000 {
		del := &pb.DeleteRangeRequest{Key: fmt.Append(nil, "z", i), RangeEnd: make([]byte, i%2)}
		deletions = append(deletions, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: del}})
		puts = append(puts, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: fmt.Append(nil, "a", i), IgnoreLease: true}}})
	}
	wide, began := &pb.TxnRequest{Success: append(deletions, puts...)}, used()
	require.NoError(t, Request(wide))
	puts[len(puts)-1].GetRequestPut().Key = []byte("z1")
	require.Equal(t, rpctypes.ErrGRPCDuplicateKey, Request(wide))
	require.Less(t, used()-began, 2*time.Second)
}
