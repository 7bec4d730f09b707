package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The leader is Raft's own, so that this fails if a new release of it repeats itself in another way.
func TestABacklogIsSentOnceForABurstOfHeartbeatsAndAgainIfItIsLost(t *testing.T) {
	const self, follower, entries, entryBytes = 1, 2, 200, 4 << 10
	log := raft.NewMemoryStorage()
	require.NoError(t, log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{self}, Learners: []uint64{follower}},
	}}))
	leader, err := raft.NewRawNode(&raft.Config{ID: self, ElectionTick: 10, HeartbeatTick: 1, Storage: log, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512})
	require.NoError(t, err)
	var filter repeats
	now := time.Now()
	flush := func() (made, sent int) {
		count := func(messages []*raftpb.Message) (n int) {
			for _, m := range messages {
				n += len(m.GetEntries())
			}
			return n
		}
		for leader.HasReady() {
			rd := leader.Ready()
			require.NoError(t, log.Append(rd.Entries))
			made, sent = made+count(rd.Messages), sent+count(filter.without(rd.Messages, now))
			leader.Advance(rd)
		}
		return made, sent
	}
	hear := func(kind raftpb.MessageType, index uint64) {
		require.NoError(t, leader.Step(&raftpb.Message{Type: kind.Enum(), From: new(uint64(follower)), Term: leader.BasicStatus().Term, Index: &index}))
	}
	propose := func(n, bytes int) {
		for range n {
			require.NoError(t, leader.Propose(make([]byte, bytes)))
		}
	}
	require.NoError(t, leader.Campaign())
	flush()
	propose(entries, entryBytes)
	flush()

	for range 64 {
		hear(raftpb.MsgHeartbeatResp, 0)
	}
	made, sent := flush()
	require.Equal(t, 64*(entries+1), made, "Raft alone sends the backlog for each answer")
	require.Equal(t, entries+1, sent)

	var repeatedAt []time.Duration
	for began := now; now.Sub(began) < 4*time.Second; {
		now = now.Add(100 * time.Millisecond)
		hear(raftpb.MsgHeartbeatResp, 0)
		if _, sent := flush(); sent > 0 {
			repeatedAt = append(repeatedAt, now.Sub(began)/time.Millisecond)
		}
	}
	require.Equal(t, []time.Duration{100, 300, 700, 1500, 2500, 3500}, repeatedAt)

	hear(raftpb.MsgAppResp, entries+2)
	propose(5, 1<<20)
	made, sent = flush()
	require.Equal(t, [2]int{5, 5}, [2]int{made, sent}, "new entries never wait")
}
