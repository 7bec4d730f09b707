package etcddir

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// locksmith has leases of 30 s, 60 s, 61 s and an hour, some of them only in the log's tail.
func locksmith(t *testing.T) *node {
	n := alone(t, "a")
	put := func(key string, lease int64) *pb.PutRequest { return &pb.PutRequest{Key: []byte(key), Lease: lease} }
	for id, ttl := range map[int64]int64{30: 30, 61: 61, 3600: 3600, 99: 99} {
		_, err := n.etcd.Server.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: ttl})
		require.NoError(t, err)
	}
	for _, r := range []*pb.PutRequest{
		put("short", 30), put("long\xff", 61), put("plain", 0), put("freed", 61), put("freed", 0), put("moved", 30), put("moved", 3600),
		put("deleted", 3600), put("released", 99),
	} {
		_, err := n.etcd.Server.Put(t.Context(), r)
		require.NoError(t, err)
	}
	n.stop()
	var tail []*raftpb.Entry
	for _, r := range []*pb.InternalRaftRequest{
		{LeaseGrant: &pb.LeaseGrantRequest{ID: 60, TTL: 60}}, {Put: put("late", 60)}, {LeaseRevoke: &pb.LeaseRevokeRequest{ID: 99}},
		{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("d"), RangeEnd: []byte("e")}},
		{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put("won", 3600)}}}}},
	} {
		r.Header = &pb.RequestHeader{ID: 1}
		tail = append(tail, asEntry(r))
	}
	n.appendTail(tail...)
	return n
}

func TestTheLongestShortLeaseIsFoundInTheDatabaseOrTheLog(t *testing.T) {
	t.Parallel()
	n := locksmith(t)
	for upTo, want := range map[int]int{29: 0, 59: 30, 60: 60, 100: 99} { // the release of 99 is not committed
		longest, err := LongestLease(n.dir, *n.read(), time.Duration(upTo)*time.Second)
		require.NoError(t, err)
		require.Equal(t, time.Duration(want)*time.Second, longest)
	}
}

func TestAnOverrideRevokesTheShortLeasesThatAPlanCounted(t *testing.T) {
	t.Parallel()
	want := fleet.TenantLeases{Revoked: 2, LongestRevoked: 60, KeptCount: 2, Kept: []fleet.TenantLease{
		{ID: 61, TTL: 61, Keys: []string{`long\xff`}, KeyCount: 1}, {ID: 3600, TTL: 3600, Keys: []string{"won", "moved"}, KeyCount: 2},
	}}
	const inDoubt = "volume with a tail in doubt"
	for _, from := range []string{"volume", "backup", inDoubt} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			n, query := locksmith(t), LeaseQuery{UpTo: time.Minute, Until: time.Now().Add(time.Hour)}
			before, target := fingerprint(t, n.dir), n.target(fleet.AsSource, 2, 2, n.read().Log)
			listed, err := Leases(n.dir, query)
			require.Equal(t, before, fingerprint(t, n.dir))
			if from == "backup" {
				target.Snapshot = filepath.Join(t.TempDir(), "snapshot")
				require.NoError(t, WriteSnapshot(n.dir, target.Origin.Log.Last, target.Snapshot))
				listed, err = SnapshotLeases(target.Snapshot, query)
				n.dir = filepath.Join(t.TempDir(), "fresh")
			}
			require.NoError(t, err)
			require.Equal(t, want, listed)

			rewrite := func(target Target, upTo time.Duration, after fleet.Generation) (keys []string, longest time.Duration) {
				target.Origin.MinRevision, target.Origin.Revoke = fleet.Revision(target.Generation)*1000, fleet.Revocation{UpTo: upTo, After: after}
				doubtful := from == inDoubt && target.Generation == 2
				if target.Origin.Committed = target.Origin.Log.Last; doubtful {
					target.Origin.Committed = n.read().Commit
				}
				defer n.become(target).start().ready().stop()
				found := n.get("")
				if doubtful {
					require.Greater(t, found.Header.Revision, int64(target.Origin.MinRevision), "the tail is applied after the revision moves")
				} else {
					require.EqualValues(t, target.Origin.MinRevision, found.Header.Revision, "the deletions are in the compacted history")
				}
				for _, kv := range found.Kvs {
					keys = append(keys, string(kv.Key))
				}
				longest, err := LongestRevoked(n.etcd.Server.Backend())
				require.NoError(t, err)
				return keys, longest
			}
			keys, longest := rewrite(target, time.Minute, 1)
			require.Equal(t, []string{"freed", "long\xff", "moved", "plain", "won"}, keys)
			require.Equal(t, time.Minute, longest)

			_, longest = rewrite(n.target(fleet.AsSource, 3, 3, n.read().Log), time.Minute, 1)
			require.Equal(t, time.Minute, longest, "the generation was abandoned, and their holders have yet to be waited for")

			_, longest = rewrite(n.target(fleet.AsSource, 4, 4, n.read().Log), time.Minute, 3)
			require.Zero(t, longest, "a later override waits only for its own")

			keys, longest = rewrite(n.target(fleet.AsSource, 5, 5, n.read().Log), 2*time.Minute, 4)
			require.Equal(t, []string{"freed", "moved", "plain", "won"}, keys)
			require.Equal(t, 61*time.Second, longest)
		})
	}
}

func TestASearchForKeysThatRunsOutOfTimeSaysSo(t *testing.T) {
	t.Parallel()
	listed, err := Leases(locksmith(t).dir, LeaseQuery{UpTo: time.Minute})
	require.NoError(t, err)
	require.True(t, listed.Partial)
	require.Equal(t, 2, listed.KeptCount)
}

func TestOnlyPutsThatCannotFailCountTowardTheRevisionReached(t *testing.T) {
	t.Parallel()
	gain := func(n *node, tail ...*raftpb.Entry) fleet.Revision {
		n.stop()
		d := *n.appendTail(append(tail, putEntry("uncommitted"))...)
		d.Commit, _ = d.Log.At(d.Log.Last.Index - 1)
		reached, err := Reached(n.dir, d)
		require.NoError(t, err)
		return reached - d.Revision
	}
	leased := asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k"), Lease: 5}})
	alarm := asEntry(&pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}})
	require.EqualValues(t, 2, gain(alone(t, "a"), putEntry("a"), putEntry("b"), leased))
	require.EqualValues(t, 1, gain(alone(t, "a"), putEntry("a"), alarm, putEntry("refused")))
	withAuth, _ := tenant(t)
	require.Zero(t, gain(withAuth, putEntry("nobody's")))
}

// The log has denied requests too, and does not say which they are.
func TestARevocationInTheLogHidesNoLeaseUnlessItWasPermitted(t *testing.T) {
	t.Parallel()
	for user, left := range map[string]int{"eve": 1, rootUser: 0} {
		n, _ := tenant(t)
		n.stop()
		tail := []*raftpb.Entry{grantEntry(1, 40), grantEntry(2, 3600)}
		for id := range int64(2) {
			tail = append(tail, askedBy(user, &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: id + 1}}))
		}
		before, _ := Leases(n.dir, LeaseQuery{UpTo: time.Minute})
		d := *n.appendTail(tail...)
		d.Commit = d.Log.Last
		longest, err := LongestLease(n.dir, d, 40*time.Second)
		require.NoError(t, err)
		require.Equal(t, 40*time.Second, longest)

		listed, err := Leases(n.dir, LeaseQuery{UpTo: time.Minute})
		require.NoError(t, err)
		require.Equal(t, []int{before.Revoked + left, before.KeptCount + left}, []int{listed.Revoked, listed.KeptCount})

		lost := NewLostLeases(d.Log.Last, listed.Kept...)
		lost.Add(lostEntry(d.Log.Last, 1, grantEntry(2, 20)))
		require.Equal(t, 20*time.Second, lost.longest(time.Minute), "the ID may have been free")
	}
}

func TestALeaseThatIsGrantedAgainInTheLogIsWaitedForByItsLongerTTL(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("plain", 1, 1)
	n.stop()
	longest, err := LongestLease(n.dir, *n.appendTail(grantEntry(1, 5), revokeEntry(1), grantEntry(1, 40)), time.Minute)
	require.NoError(t, err)
	require.Equal(t, 40*time.Second, longest)
}
