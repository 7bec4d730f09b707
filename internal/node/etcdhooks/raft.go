package etcdhooks

import (
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// maxInflightBytes bounds what Raft reads at once for a follower that is behind. etcd allows 512 MB.
const maxInflightBytes = 16 << 20

// RestartRaft gives the server a new Raft node, which reads the log as it now is. That must end in the MemoryLog.
// The other settings are etcd's own. The process's variable raft.status goes on describing the first node.
// Whatever wrapped the old node is dropped with it.
func RestartRaft(s *etcdserver.EtcdServer, log raft.Storage) {
	slot := RaftNode(s)
	(*slot).Stop()
	*slot = raft.RestartNode(raftConfig(s, log))
}

func raftConfig(s *etcdserver.EtcdServer, log raft.Storage) *raft.Config {
	return &raft.Config{
		ID: uint64(s.MemberID()), Storage: log, ElectionTick: s.Cfg.ElectionTicks, HeartbeatTick: 1,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, MaxInflightBytes: maxInflightBytes, CheckQuorum: true, PreVote: s.Cfg.PreVote,
		Logger: etcdserver.NewRaftLoggerZap(s.Logger().Named("raft")),
	}
}
