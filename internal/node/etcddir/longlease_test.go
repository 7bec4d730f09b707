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
