package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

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
