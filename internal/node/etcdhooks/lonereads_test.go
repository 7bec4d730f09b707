package etcdhooks

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestALoneVoterThatRestartsReadsNoOldCommitIndex(t *testing.T) {
	// Entry 2 was committed and answered, but the index that says so is never synced by itself.
	one, log := new(uint64(1)), raft.NewMemoryStorage()
	require.NoError(t, log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: one, Term: one, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}}))
	require.NoError(t, log.Append([]*raftpb.Entry{{Index: new(uint64(2)), Term: one}}))
	require.NoError(t, log.SetHardState(&raftpb.HardState{Term: one, Commit: one}))
	applied := uint64(1)
	stock := raft.RestartNode(&raft.Config{ID: 1, ElectionTick: 10, HeartbeatTick: 1, Storage: log, MaxInflightMsgs: 1, MaxSizePerMsg: 1 << 20})
	defer stock.Stop()
	node := loneReads{stock, func() uint64 { return applied }}
	take := func() raft.Ready {
		ready := <-node.Ready()
		require.NoError(t, log.Append(ready.Entries))
		for _, e := range ready.CommittedEntries {
			applied = e.GetTerm()
		}
		return ready
	}
	require.NoError(t, node.Campaign(t.Context()))
	for len(take().Entries) == 0 {
		node.Advance()
	}

	// It leads, and its first entry is being synced.
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_ = node.ReadIndex(brief, []byte("own"))
	require.NoError(t, node.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), Entries: []*raftpb.Entry{{Data: []byte("passed on")}}}))
	for answered := false; !answered; {
		node.Advance()
		if applied > 1 {
			require.NoError(t, node.ReadIndex(t.Context(), []byte("later")))
		}
		for _, read := range take().ReadStates {
			require.GreaterOrEqual(t, read.Index, uint64(2), "%s", read.RequestCtx)
			answered = true
		}
	}
}
