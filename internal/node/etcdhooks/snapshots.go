package etcdhooks

import (
	"os"
	"sync"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/storage/backend"
)

// SnapshotFile returns the transaction of a backend's snapshot, and the open file that it is of.
// The path may by now lead to another.
func SnapshotFile(s backend.Snapshot) (*os.File, *bbolt.Tx) {
	tx := *field[*bbolt.Tx](s, "Tx")
	return *field[*os.File](tx.DB(), "file"), tx
}

// Unmap lets a snapshot's database be closed or mapped anew, which would wait for it. No commit overwrites
// its pages even so, but they can be read only from another descriptor. The snapshot may not be used
// again, and the result closes it.
func Unmap(s backend.Snapshot) (end func() error) {
	_, tx := SnapshotFile(s)
	mapping := field[sync.RWMutex](tx.DB(), "mmaplock")
	mapping.RUnlock()
	return func() error {
		mapping.RLock() // which Close gives up
		return s.Close()
	}
}

// SnapshotServer returns etcd's service for its clients, which sends them the snapshots that take makes.
// It is good for that call alone, and may be made at any time.
func SnapshotServer(s *etcdserver.EtcdServer, take func() backend.Snapshot) pb.MaintenanceServer {
	server := v3rpc.NewMaintenanceServer(s, nil)
	*field[v3rpc.BackendGetter](server, "maintenanceServer", "bg") = snapshotSource{s, take}
	return server
}

type snapshotSource struct {
	server *etcdserver.EtcdServer
	take   func() backend.Snapshot
}

func (s snapshotSource) Backend() backend.Backend { return takenBy{s.server.Backend(), s.take} }

type takenBy struct {
	backend.Backend
	take func() backend.Snapshot
}

func (t takenBy) Snapshot() backend.Snapshot { return t.take() }
