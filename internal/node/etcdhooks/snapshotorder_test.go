package etcdhooks

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// slowToChange stalls the applier at one member's addition. It keeps snapshots from Raft, since they come with no database.
type slowToChange struct {
	raft.Node
	member          uint64
	stalled, resume chan struct{}
	// voters has how many Raft had when each snapshot came.
	voters chan int
}

func (n slowToChange) ApplyConfChange(c raftpb.ConfChangeI) *raftpb.ConfState {
	if c.AsV2().Changes[0].GetNodeId() == n.member {
		close(n.stalled)
		<-n.resume
	}
	return n.Node.ApplyConfChange(c)
}

func (n slowToChange) Step(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() != raftpb.MsgSnap {
		return n.Node.Step(ctx, m)
	}
	n.voters <- len(n.Status().Config.Voters.IDs())
	return nil
}

func TestASnapshotWaitsForAnOlderChangeOfMembership(t *testing.T) {
	const leader, term = uint64(7), uint64(100)
	slow := slowToChange{member: leader, stalled: make(chan struct{}), resume: make(chan struct{}), voters: make(chan int, 2)}
	var node *Raft
	s := serve(t, func(s *etcdserver.EtcdServer) {
		slow.Node = *RaftNode(s)
		*RaftNode(s) = slow
		node = ReplaceableRaft(s)
	})
	require.NoError(t, node.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(leader), Term: new(term)}))
	commit := node.Status().GetCommit()
	<-s.ApplyWait(commit)
	kind, data, err := raftpb.MarshalConfChange(&raftpb.ConfChange{
		Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(leader), Context: []byte(`{"id":7,"peerURLs":["http://127.0.0.1:1#7"]}`),
	})
	require.NoError(t, err)
	require.NoError(t, node.Step(t.Context(), &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(leader), Term: new(term), Index: &commit, LogTerm: new(s.Term()), Commit: new(commit + 1),
		Entries: []*raftpb.Entry{{Type: &kind, Data: data, Term: new(term), Index: new(commit + 1)}},
	}))
	<-slow.stalled

	snapshot := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(leader), Term: new(term)}
	snapshot.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(commit + 10)}}
	briefly, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	err = node.Step(briefly, snapshot)
	close(slow.resume)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, node.Step(t.Context(), snapshot))
	require.Equal(t, 2, <-slow.voters)
}
