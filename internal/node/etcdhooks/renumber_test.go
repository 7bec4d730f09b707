package etcdhooks

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

func TestARenumberedServerOutlivesTheRemovalOfItsOldID(t *testing.T) {
	const leader, id, term = uint64(7), uint64(8), uint64(100)
	var node *Raft
	s := serve(t, func(s *etcdserver.EtcdServer) {
		node = ReplaceableRaft(s)
		DropMessages(s, func(_, to types.ID) bool { return to != s.MemberID() })
	})
	_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("k")})
	require.NoError(t, err)
	old, peers := uint64(s.MemberID()), stockTransport(s).Raft
	require.NoError(t, node.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(leader), Term: new(term - 1)}))
	commit := node.Status().GetCommit()
	<-s.ApplyWait(commit)

	require.NoError(t, ReopenLog(s, *Storage(s), &walpb.Snapshot{}, func() error { return nil }))
	require.NoError(t, node.Renumber(t.Context(), types.ID(id), term, MemoryLog(s)))
	require.NoError(t, peers.Process(t.Context(), &raftpb.Message{To: &old}), "etcd's refusal would end the sender")

	entry := func(index uint64, change *raftpb.ConfChange) *raftpb.Entry {
		kind, data, err := raftpb.MarshalConfChange(change)
		require.NoError(t, err)
		return &raftpb.Entry{Type: &kind, Data: data, Term: new(term), Index: &index}
	}
	require.NoError(t, peers.Process(t.Context(), &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(leader), To: new(id), Term: new(term), Index: &commit, LogTerm: new(s.Term()), Commit: new(commit + 3),
		Entries: []*raftpb.Entry{
			entry(commit+1, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(leader), Context: []byte(`{"id":7,"peerURLs":["http://127.0.0.1:1#7"]}`)}),
			entry(commit+2, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &old}),
			entry(commit+3, &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(id), Context: []byte(`{"id":8,"isLearner":true}`)}),
		},
	}))
	<-s.ApplyWait(commit + 3)
	require.True(t, s.IsLearner())
	require.Contains(t, node.Status().Config.Learners, id)
}
