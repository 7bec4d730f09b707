package etcdhooks

import (
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// RestartRaft gives the server a new Raft node, for a MemoryLog that has changed since etcd made the first.
// The settings are etcd's own. The process's variable raft.status goes on describing the first.
func RestartRaft(s *etcdserver.EtcdServer) {
	slot := RaftNode(s)
	(*slot).Stop()
	*slot = raft.RestartNode(&raft.Config{
		ID: uint64(s.MemberID()), Storage: MemoryLog(s), ElectionTick: s.Cfg.ElectionTicks, HeartbeatTick: 1,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, CheckQuorum: true, PreVote: s.Cfg.PreVote,
		Logger: etcdserver.NewRaftLoggerZap(s.Logger().Named("raft")),
	})
}
