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

const sourcesOtherLease = 9

// keysAfterRelease returns those of a long lease that outlive an override, with auth on. nil among the lost entries is a gap.
func keysAfterRelease(t *testing.T, keys []string, lost ...*raftpb.Entry) (left []string) {
	n := alone(t, "a")
	n.put("plain", 1, 1)
	n.stop()
	tail := []*raftpb.Entry{grantEntry(1, 3600), grantEntry(sourcesOtherLease, 3600)}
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
		grantEntry(2, 5), putEntry("freed"), putIf("handed over", 4), lockEntry("moved", 2), lockEntry("renewed and moved", 1), lockEntry("renewed and moved", 2),
		lockEntry("renewed", 1), asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("updated"), IgnoreLease: true}}), putIf("tried for", 0),
		releaseByRoot(), putEntry("put later")))
}

func TestAnOverrideKeepsAKeyThatMovedToALeaseOfTheSource(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"moved"}, keysAfterRelease(t, []string{"moved", "refused"},
		lockEntry("moved", sourcesOtherLease), lockEntry("refused", sourcesOtherLease+1), releaseByRoot()))
}

// tryEntry puts a key under a lease in one branch of a comparison with the revision of its creation.
func tryEntry(key string, result pb.Compare_CompareResult, created int64, onSuccess bool, id int64) *raftpb.Entry {
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(key), Target: pb.Compare_CREATE, Result: result, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: created}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: id}}}},
	}
	if onSuccess {
		txn.Success, txn.Failure = txn.Failure, nil
	}
	return asEntry(&pb.InternalRaftRequest{Txn: txn})
}

func TestAFailedTryForALockDoesNotReviveIt(t *testing.T) {
	t.Parallel()
	stay := []string{"else of ==0", "else of >4", "refused and moved", "then of <9", "then of >0"}
	gone := []string{"else of !=0", "else of >0", "refused", "then of <1"}
	lost := []*raftpb.Entry{
		grantEntry(2, 5), tryEntry("else of ==0", pb.Compare_EQUAL, 0, false, 2), tryEntry("else of >4", pb.Compare_GREATER, 4, false, 2),
		tryEntry("then of <9", pb.Compare_LESS, 9, true, 2), tryEntry("then of >0", pb.Compare_GREATER, 0, true, 2),
		tryEntry("else of !=0", pb.Compare_NOT_EQUAL, 0, false, 2), tryEntry("else of >0", pb.Compare_GREATER, 0, false, 2),
		tryEntry("then of <1", pb.Compare_LESS, 1, true, 2), lockEntry("refused", 3),
		lockEntry("refused and moved", 3), lockEntry("refused and moved", 4), grantEntry(3, 5), lockEntry("refused and moved", 3), releaseByRoot(),
	}
	require.Equal(t, stay, keysAfterRelease(t, slices.Concat(stay, gone), lost...))
}

func TestAnOverrideKeepsAKeyThatWasMadeAgainBeforeItsOldLeaseWasReleased(t *testing.T) {
	t.Parallel()
	create := func(key string) *raftpb.Entry { return tryEntry(key, pb.Compare_EQUAL, 0, true, 0) }
	remove := func(key, end string) *raftpb.Entry {
		return asEntry(&pb.InternalRaftRequest{DeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}})
	}
	inTxn := asEntry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("in a txn")}}}},
	}})
	stay, gone := []string{"after a gap", "alone", "in a txn", "range/a", "z"}, []string{"range0", "tried for and deleted"}
	require.Equal(t, stay, keysAfterRelease(t, slices.Concat(stay, gone),
		remove("alone", ""), inTxn, remove("range/", "range0"), remove("y", "\x00"),
		create("alone"), create("in a txn"), create("range/a"), create("range0"), create("z"),
		create("tried for and deleted"), remove("tried for and deleted", ""), nil, create("after a gap"), releaseByRoot()))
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

// The log does not say that the try failed, as it did here. Had it not, deleting the key would lose one that never went.
func TestAnOverrideRevivesNoReleasedLockThatATryMayHaveReplaced(t *testing.T) {
	t.Parallel()
	byValue := asEntry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte("lock"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("free")}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("lock"), Lease: 2}}}},
	}})
	for name, tries := range map[string][]*raftpb.Entry{"by its value": {byValue}, "after a gap": {nil, tryEntry("lock", pb.Compare_EQUAL, 0, true, 2)}} {
		t.Run(name, func(t *testing.T) {
			var result error
			if len(keysAfterRelease(t, []string{"lock"}, slices.Concat([]*raftpb.Entry{grantEntry(2, 5)}, tries, []*raftpb.Entry{releaseByRoot()})...)) > 0 {
				result = errors.New("the released lock is back")
			}
			known.Bug{Name: "a-failed-try-revived-a-released-lock", Symptom: "lock is back"}.Always(t, result)
		})
	}
}
