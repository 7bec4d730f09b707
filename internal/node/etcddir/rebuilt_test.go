package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/membershippb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// The replay changes the members and the leases' checkpoints outside the log, and a copy that follows the log must end up alike.
func TestAnOldVolumeFollowsASourceThatWasRebuiltFromTheArchive(t *testing.T) {
	t.Parallel()
	a, b, c := laggard(t)
	announcement := &membershippb.ClusterMemberAttrSetRequest{Member_ID: uint64(c.id), MemberAttributes: &membershippb.Attributes{Name: c.name}}
	a.appendTail(asEntry(&pb.InternalRaftRequest{ClusterMemberAttrSet: announcement}), grantEntry(7, 7200),
		asEntry(&pb.InternalRaftRequest{LeaseCheckpoint: &pb.LeaseCheckpointRequest{Checkpoints: []*pb.LeaseCheckpoint{{ID: 7, Remaining_TTL: 600}}}}))
	target := b.topUp(2, 4, a)
	archived := target.Origin.Tail[0].After
	x, err := ReadExcerpt(a.dir, fleet.Position{}, archived, 1<<30)
	require.NoError(t, err)
	target.Replay, err = NewReplay("", "", t.TempDir())
	require.NoError(t, err)
	defer target.Replay.Close()
	require.NoError(t, target.Replay.Add(x, archived.Index))
	source := newNode(t, "d")
	target.Name, target.PeerURL = source.name, source.peer
	target.Origin.Backup, target.Origin.Archived, target.Origin.Memberships = &fleet.Backup{}, archived, []fleet.Membership{c.read().Membership}
	log := source.become(target).read().Log
	require.True(t, log.Has(archived) && log.Has(target.Origin.Log.Last), "the archive and the old mirrors must lead to %v", log)

	warm := c.become(c.target(fleet.AsWarm, 2, 5, target.Origin.Log)).read()
	source.start().ready().admit(c.start())
	requireSame(t, source, c)
	require.False(t, c.tookSnapshot(warm))
	require.Len(t, source.get("tail").Kvs, 2)
	c.stop()
	checkpointed, err := etcddb.HasCheckpoints(walfile.Locate(c.dir).DB())
	require.NoError(t, err)
	require.False(t, checkpointed, "its leader knows of none, so no renewal would clear it")
}
