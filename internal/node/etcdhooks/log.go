package etcdhooks

import (
	"sync/atomic"

	"go.etcd.io/etcd/pkg/v3/wait"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Storage returns the slot for the log on disk. Nothing that Raft promises counts until its Save has
// returned: no acknowledgement or vote has left, and a leader has not counted itself.
func Storage(s *etcdserver.EtcdServer) *storage.Storage {
	return field[storage.Storage](s, "r", "storage")
}

// MemoryLog is the log that Raft reads. It gets each save's entries once Save has returned.
// It may be used at any time.
func MemoryLog(s *etcdserver.EtcdServer) *raft.MemoryStorage {
	return *field[*raft.MemoryStorage](s, "r", "raftStorage")
}

// Proposers has the ID of each request whose proposer still waits for it to be applied. It may be
// used at any time after Start.
func Proposers(s *etcdserver.EtcdServer) wait.Wait { return *field[wait.Wait](s, "w") }

// SendsSnapshot reports whether the server is sending a snapshot, or has only just done so. It may be used at any time.
func SendsSnapshot(s *etcdserver.EtcdServer) bool {
	return field[atomic.Int64](s, "inflightSnapshots").Load() != 0
}

// OrderSnapshot has the server add its database to a message, after it next applies entries, and give that to its
// transport. It reports false if too many wait already. It may be used at any time after Start.
func OrderSnapshot(s *etcdserver.EtcdServer, m *raftpb.Message) bool {
	select {
	case *field[chan *raftpb.Message](s, "r", "msgSnapC") <- m:
		return true
	default:
		return false
	}
}
