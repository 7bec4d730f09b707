package member

import "go.etcd.io/raft/v3/raftpb"

// markHeartbeats is for followers of release 0.1. They propose a change with a login again after an election only if
// the leader's heartbeats have this vote, which Raft never reads. A member of this release takes no notice of it.
func markHeartbeats(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetType() == raftpb.MsgHeartbeat {
			m.Vote = new(uint64(1))
		}
	}
}
