package etcddir

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/lab/known"
)

// keysAfterRelease returns those of a long lease that outlive an override, with auth on. nil among the lost entries is a gap.
func keysAfterRelease(t *testing.T, keys []string, lost ...*raftpb.Entry) (left []string) {
	n := alone(t, "a")
	n.put("plain", 1, 1)
	n.stop()
	tail := []*raftpb.Entry{grantEntry(1, 3600)}
	for _, key := range keys {
		tail = append(tail, lockEntry(key, 1))
	}
	kept := n.appendTail(append(tail,
		asEntry(&pb.InternalRaftRequest{AuthUserAdd: &pb.AuthUserAddRequest{Name: rootUser, Options: &authpb.UserAddOptions{NoPassword: true}}}),
		asEntry(&pb.InternalRaftRequest{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: rootUser}}),
		asEntry(&pb.InternalRaftRequest{AuthUserGrantRole: &pb.AuthUserGrantRoleRequest{User: rootUser, Role: rootUser}}),
		asEntry(&pb.InternalRaftRequest{AuthEnable: &pb.AuthEnableRequest{}}))...).Log.Last
	target := n.overrideOf(1)
	target.Lost = NewLostLeases(kept)
	for i, e := range lost {
		if e != nil {
			target.Lost.Add(lostEntry(kept, i+1, e))
		}
	}
	for _, kv := range n.become(target).start().ready().get("").Kvs {
		if kv.Lease == 1 {
			left = append(left, string(kv.Key))
		}
	}
	return left
}

func releaseByRoot() *raftpb.Entry {
	return askedBy(rootUser, &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}})
}

func TestAnOverrideKeepsAKeyThatLeftALeaseBeforeItsRelease(t *testing.T) {
	t.Parallel()
	putIf := func(key string, created int64) *raftpb.Entry {
		return asEntry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: created}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: 2}}}},
		}})
	}
	stay, gone := []string{"freed", "handed over", "moved", "renewed and moved"}, []string{"untouched", "renewed", "updated", "tried for", "put later"}
	require.Equal(t, stay, keysAfterRelease(t, slices.Concat(stay, gone),
		putEntry("freed"), putIf("handed over", 4), lockEntry("moved", 2), lockEntry("renewed and moved", 1), lockEntry("renewed and moved", 2),
		lockEntry("renewed", 1), asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("updated"), IgnoreLease: true}}), putIf("tried for", 0),
		releaseByRoot(), putEntry("put later")))
}

// The same entries are read whether the one that is missing moved the key or not. If not, keeping the key would revive a lock.
func TestAnOverrideKeepsAKeyThatLeftALeaseInAnEntryThatNoCopyShows(t *testing.T) {
	t.Parallel()
	var result error
	if len(keysAfterRelease(t, []string{"moved"}, nil, releaseByRoot())) == 0 {
		result = errors.New("the key went with its old lease")
	}
	known.Bug{Name: "an-override-deleted-a-key-that-had-moved", Symptom: "went with its old lease"}.Always(t, result)
}
