package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestAReplicaDoesNotCampaignWhileItReplaysItsLog(t *testing.T) {
	const last = 121
	log := raft.NewMemoryStorage()
	for i := range uint64(last) {
		require.NoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(i + 1)}}))
	}
	require.NoError(t, log.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(last))}))
	node := raft.RestartNode(&raft.Config{ID: 1, ElectionTick: 10, HeartbeatTick: 1, Storage: log, MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 1, PreVote: true})
	defer node.Stop()

	// etcd applies the first entries and compacts its log, all before it tells Raft.
	<-node.Ready()
	for id := range uint64(3) {
		node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(id + 1)})
	}
	require.NoError(t, log.Compact(1))
	campaign(t.Context(), node)
	require.Equal(t, raft.StateFollower, node.Status().RaftState)

	node.Advance()
	campaign(t.Context(), node)
	require.Equal(t, raft.StatePreCandidate, node.Status().RaftState)
}
