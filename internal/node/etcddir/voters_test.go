package etcddir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
)

// A restore by etcd 3.4 leaves the earlier cluster's members in the database, and no configuration there or in the log.
func TestTheVotersAfterARestoreByEtcd34AreThoseOfItsSnapFile(t *testing.T) {
	t.Parallel()
	m, at := locate(t.TempDir()), fleet.Position{Term: 1, Index: 3}
	require.NoError(t, os.MkdirAll(m.snap(), 0o700))
	require.NoError(t, snap.New(zap.NewNop(), m.snap()).SaveSnap(&raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Term: new(uint64(1)), Index: new(uint64(3)), ConfState: &raftpb.ConfState{Voters: []uint64{7}}},
	}))
	db := &database{applied: at, members: []*membership.Member{{ID: 1}, {ID: 7}}}
	h := &history{log: fleet.LogAt(at), snapshot: snapshotRecord{Position: at}}
	require.Len(t, raftMembership(db, h), 2)
	m.completeSnapshot(&h.snapshot)
	require.Equal(t, fleet.Membership{{ID: 7}}, raftMembership(db, h))
}
