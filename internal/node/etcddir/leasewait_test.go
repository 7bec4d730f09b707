package etcddir

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

func grantEntry(id, ttl int64) *raftpb.Entry {
	return asEntry(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: ttl}})
}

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

// leasesAfter begins a new history, and returns its TTLs by ID, and its keys.
func (n *node) leasesAfter(target Target, r fleet.Revocation) (ttls map[int64]int64, keys []string) {
	target.Origin.MinRevision, target.Origin.Revoke, target.Origin.Committed = fleet.Revision(target.Generation)*1000, r, target.Origin.Log.Last
	defer n.become(target).start().ready().stop()
	ttls = map[int64]int64{}
	for _, l := range etcddb.AllLeases(n.etcd.Server.Backend()) {
		ttls[l.ID] = l.TTL
	}
	for _, kv := range n.get("").Kvs {
		keys = append(keys, string(kv.Key))
	}
	return ttls, keys
}

func TestAnOverrideBeginsAWaitThatOutlastsEveryLease(t *testing.T) {
	t.Parallel()
	const wait = int64(etcddb.WaitLease)
	for _, from := range []string{"volume", "backup"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			n := locksmith(t)
			target := n.target(fleet.AsSource, 2, 2, n.read().Log)
			if from == "backup" {
				target.Snapshot = filepath.Join(t.TempDir(), "snapshot")
				require.NoError(t, WriteSnapshot(n.dir, target.Origin.Log.Last, target.Snapshot))
				n.dir = filepath.Join(t.TempDir(), "fresh")
			}
			ttls, keys := n.leasesAfter(target, fleet.Revocation{Bound: time.Hour})
			require.Equal(t, map[int64]int64{30: 30, 60: 60, 61: 61, 3600: 3600, wait: 3960}, ttls)
			require.Equal(t, []string{"freed", "late", "long\xff", "moved", "plain", "short", "won"}, keys, "no key goes before its time")

			ttls, _ = n.leasesAfter(n.target(fleet.AsSource, 3, 3, n.read().Log), fleet.Revocation{Bound: 100 * time.Second})
			require.Equal(t, map[int64]int64{30: 30, 60: 60, 61: 61, 3600: 100, wait: 110}, ttls, "a shorter wait ends the longer leases too")

			ttls, _ = n.leasesAfter(n.target(fleet.AsSource, 4, 4, n.read().Log), fleet.Revocation{})
			require.Equal(t, map[int64]int64{30: 30, 60: 60, 61: 61, 3600: 100}, ttls, "with 0s there is no wait")
		})
	}
}

func TestAReplayKeepsTheLongestGrantThoughItsLeaseHasEnded(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.stop()
	n.appendTail(grantEntry(1, 600), asEntry(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 2}, LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}))
	target := n.target(fleet.AsSource, 2, 2, n.read().Log)
	target.Origin.MinRevision, target.Origin.Committed = 2000, target.Origin.Log.Last // so that no member applies the tail
	defer n.become(target).start().ready().stop()
	require.Empty(t, etcddb.AllLeases(n.etcd.Server.Backend()))
	require.Equal(t, 600*time.Second, etcddb.LongestGrant(n.etcd.Server.Backend()))
}

// A cluster that release 9e8158b restored may have no other base than its snapshot, changed in that way again.
func TestAnEarlierReleasesRevocationCanBeMadeAgain(t *testing.T) {
	t.Parallel()
	n := locksmith(t)
	ttls, keys := n.leasesAfter(n.target(fleet.AsSource, 2, 2, n.read().Log), fleet.Revocation{UpTo: time.Minute, After: 1})
	require.Equal(t, map[int64]int64{61: 61, 3600: 3600}, ttls)
	require.Equal(t, []string{"freed", "long\xff", "moved", "plain", "won"}, keys)
}
