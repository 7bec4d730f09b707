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
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// A restore by etcd 3.4 leaves the earlier cluster's members in the database, and no configuration there or in the log.
func TestTheVotersAfterARestoreByEtcd34AreThoseOfItsSnapFile(t *testing.T) {
	t.Parallel()
	m, at := walfile.Locate(t.TempDir()), fleet.Position{Term: 1, Index: 3}
	require.NoError(t, os.MkdirAll(m.Snap(), 0o700))
	require.NoError(t, snap.New(zap.NewNop(), m.Snap()).SaveSnap(&raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Term: new(uint64(1)), Index: new(uint64(3)), ConfState: &raftpb.ConfState{Voters: []uint64{7}}},
	}))
	db := &etcddb.Database{Applied: at, Members: []*membership.Member{{ID: 1}, {ID: 7}}}
	h := &walfile.History{Log: fleet.LogAt(at), Snapshot: walfile.SnapshotRecord{Position: at}}
	require.Len(t, raftMembership(db, h), 2)
	completeSnapshot(m, &h.Snapshot)
	require.Equal(t, fleet.Membership{{ID: 7}}, raftMembership(db, h))
}
