package etcddir

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
)

// copyLog is the log of an adoption's copy, whose UID is "copy", from an empty database on.
type copyLog struct {
	t       *testing.T
	entries [][]byte
	link    adoption.Link
}

func (l *copyLog) add(data []byte, err error) {
	require.NoError(l.t, err)
	raw, err := proto.Marshal(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(len(l.entries) + 2)), Data: data})
	require.NoError(l.t, err)
	l.entries = append(l.entries, raw)
}

func (l *copyLog) own(r *pb.InternalRaftRequest) {
	r.Header = &pb.RequestHeader{ID: 1}
	l.add(proto.Marshal(r))
}

func (l *copyLog) fed(r *pb.InternalRaftRequest) {
	l.link++
	l.add(etcddb.Marked(r, adoption.Mark{After: l.link - 1, Link: l.link}))
}

func plainPut(key string) *pb.InternalRaftRequest {
	return &pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte(key)}}
}

// replayed takes the log for that of some cluster, and returns the path of the snapshot that it leads to.
func (l *copyLog) replayed(of fleet.ClusterUID, reaches, until fleet.Revision) (string, error) {
	dir, start := l.t.TempDir(), fleet.Position{Term: 1, Index: 1}
	seed := etcddb.Settlement{Database: filepath.Join(dir, "seed.db"), Following: &adoption.Copy{Of: "copy"}, Applied: start}
	require.NoError(l.t, createDatabase(seed.Database))
	require.NoError(l.t, seed.Run())
	replay, err := NewReplay(of, seed.Database, dir)
	require.NoError(l.t, err)
	defer replay.Close()
	require.NoError(l.t, replay.Add(Excerpt{After: start, Entries: l.entries}, fleet.Index(len(l.entries)+1)))
	replay.Reaches = reaches
	path := filepath.Join(dir, "result.db")
	return path, replay.Finish(path, until, until != 0)
}

func (l *copyLog) revisionAs(of fleet.ClusterUID) fleet.Revision {
	path, err := l.replayed(of, 0, 0)
	require.NoError(l.t, err)
	_, revision, err := ReadSnapshot(path)
	require.NoError(l.t, err)
	return revision
}

func TestAReplayAppliesNoUpkeepThatACopysMembersRefused(t *testing.T) {
	t.Parallel()
	compacted := &copyLog{t: t}
	compacted.fed(plainPut("a"))
	compacted.fed(plainPut("a"))
	compacted.own(&pb.InternalRaftRequest{Compaction: &pb.CompactionRequest{Revision: 3}})
	compacted.fed(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a"), Revision: 2}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: plainPut("paid").Put}},
	}}})
	require.EqualValues(t, 4, compacted.revisionAs("copy"))
	require.EqualValues(t, 3, compacted.revisionAs("clone"), "a restore under another name compacts for itself")

	revoked := &copyLog{t: t}
	revoked.fed(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 7, TTL: 60}})
	revoked.fed(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("held"), Lease: 7}})
	revoked.own(&pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 7}})
	require.EqualValues(t, 2, revoked.revisionAs("copy"))
	require.EqualValues(t, 3, revoked.revisionAs("clone"))
}

func TestARestoreOfTheLatestGoesOnPastAFedCompaction(t *testing.T) {
	t.Parallel()
	l := &copyLog{t: t}
	l.fed(plainPut("a"))
	l.fed(&pb.InternalRaftRequest{Compaction: &pb.CompactionRequest{Revision: 2}})
	l.fed(&pb.InternalRaftRequest{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: "late"}})
	path, err := l.replayed("copy", 2, 2)
	require.NoError(t, err)
	note, err := etcddb.FollowingIn(path)
	require.NoError(t, err)
	require.Equal(t, l.link, note.Link)

	fresh := newNode(t, "b")
	target := fresh.target(fleet.AsSource, 2, 2, fleet.Log{})
	target.Snapshot = path
	roles, err := fresh.become(target).start().ready().client.RoleList(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"late"}, roles.Roles)
}

func TestAReplayThatFallsShortOfItsArchivesRevisionIsRefused(t *testing.T) {
	t.Parallel()
	l := &copyLog{t: t}
	l.fed(plainPut("a"))
	l.fed(plainPut("b"))
	_, err := l.replayed("copy", 4, 0)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err), err)
	_, err = l.replayed("copy", 3, 2)
	require.NoError(t, err, "an earlier revision was asked for")
}
