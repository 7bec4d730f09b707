package etcddir

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// The lock was released after the backup, so another client may hold it in the writes that were lost.
// No copy that can be read shows the release.
func TestAnOverrideRevivesNoLongLeaseThatWasReleased(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	_, err := n.etcd.Server.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 3600})
	require.NoError(t, err)
	_, err = n.etcd.Server.Put(t.Context(), &pb.PutRequest{Key: []byte("lock"), Lease: 1})
	require.NoError(t, err)
	n.stop()
	target := n.target(fleet.AsSource, 2, 2, n.read().Log)
	target.Snapshot = filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, WriteSnapshot(n.dir, target.Origin.Log.Last, target.Snapshot))
	_, err = n.start().ready().etcd.Server.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: 1})
	require.NoError(t, err)
	n.stop()

	n.dir = filepath.Join(t.TempDir(), "fresh")
	target.Origin.MinRevision, target.Origin.Revoke = 1000, fleet.Revocation{UpTo: time.Minute, After: 1}
	target.Origin.Committed = target.Origin.Log.Last
	defer n.become(target).start().ready().stop()
	var result error
	for _, kv := range n.get("").Kvs {
		if string(kv.Key) == "lock" {
			result = errors.New("the released lock is held again")
		}
	}
	known.Bug{Name: "an-override-revives-a-long-lease", Symptom: "held again"}.Always(t, result)
}

// The lock was taken after the source's last entry. To wait for every such lease would keep a cluster shut for hours.
func TestAnOverrideWaitsForALongLeaseThatWasTakenInLostWrites(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Minute
	waitOf := func(limit time.Duration, shown bool) time.Duration {
		n := alone(t, "a")
		n.put("plain", 1, 1)
		n.stop()
		target := n.overrideOf(1)
		kept := target.Origin.Log.Last
		if target.Origin.Revoke.UpTo, target.Lost = limit, NewLostLeases(kept); shown {
			target.Lost.Add(lostEntry(kept, 1, grantEntry(1, int64(ttl/time.Second))), lostEntry(kept, 2, lockEntry("lock", 1)))
		}
		defer n.become(target).start().ready().stop()
		wait, err := LongestRevoked(n.etcd.Server.Backend())
		require.NoError(t, err)
		return wait
	}
	require.Equal(t, ttl, waitOf(time.Hour, true))
	for _, wait := range []time.Duration{waitOf(time.Minute, true), waitOf(time.Hour, false)} { // over the limit, and shown by no copy
		var result error
		if wait < ttl {
			result = errors.New("another client can take the lock while its holder still has it")
		}
		known.Bug{Name: "an-override-does-not-wait-for-a-lost-lease", Symptom: "its holder still has it"}.Always(t, result)
	}
}
