package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

func TestAFollowerLearnsWhereARecoverysMirrorsMayBegin(t *testing.T) {
	term := uint64(fleet.Generation(2).FirstTerm())
	var leader, follower laps
	data := make([]byte, lapBytes/4)
	replicate := func(from, to uint64) {
		for i := from; i <= to; i++ {
			m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &term, Entries: []*raftpb.Entry{{Term: &term, Index: new(i), Data: data}}}
			leader.tellFollowers([]*raftpb.Message{m})
			leader.saved(m.Entries)
			follower.hearLeader(m)
			follower.saved(m.Entries)
		}
	}
	leader.hearArchived(1, 500)
	replicate(1, 20)
	require.Zero(t, follower.enough(), "an earlier generation's archive may have had other entries")
	require.Zero(t, leader.enough())

	leader.hearArchived(2, 9)
	replicate(21, 22)
	require.EqualValues(t, 9, follower.enough(), "it reaches back to the archive")

	leader.hearArchived(2, 22)
	replicate(23, 23)
	require.EqualValues(t, 16, follower.enough(), "and a whole lap, for the voters that were a little behind")
}
