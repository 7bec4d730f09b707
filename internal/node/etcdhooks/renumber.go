package etcdhooks

import (
	"context"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A running server can take another member ID. It keeps its database, its clients and the requests that they wait for.
// The gRPC services that it has made go on naming the old ID in their replies.

// Renumber gives a running server a new ID and term, with no vote. The server must be a follower that hears
// nothing, and must have applied all that it has committed.
func (r *Raft) Renumber(ctx context.Context, id types.ID, term uint64, entries raft.Storage) error {
	s, commit := r.server, r.Status().GetCommit()
	log := resumedLog{entries, &raftpb.HardState{Term: &term, Commit: &commit}, &raftpb.ConfState{}}
	for _, m := range s.Cluster().Members() {
		if m.IsLearner {
			log.members.Learners = append(log.members.Learners, uint64(m.ID))
		} else {
			log.members.Voters = append(log.members.Voters, uint64(m.ID))
		}
	}
	r.transport.RemoveAllPeers()
	overwrite(id, field[types.ID](s, "memberID"), field[types.ID](s.Cluster(), "localID"), &r.transport.ID)
	config := raftConfig(s, log)
	config.Applied = commit
	if err := r.replace(ctx, raft.RestartNode(config)); err != nil {
		return err
	}
	addPeers(s)
	return nil
}

// overwrite changes words that etcd takes for constants, and so reads with no lock. A reader gets either value whole.
//
//go:norace
//go:noinline
func overwrite(id types.ID, words ...*types.ID) {
	for _, word := range words {
		*word = id
	}
}

// resumedLog has the state that etcd puts into its MemoryLog only at a boot.
type resumedLog struct {
	raft.Storage
	hard    *raftpb.HardState
	members *raftpb.ConfState
}

func (l resumedLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hard, l.members, nil
}

// ReopenLog closes the log on disk that Storage held, lets exchange put another in its directory, and goes on
// writing to that. Its last mark must be at the given entry. After an error the server has no log, and must end.
func ReopenLog(s *etcdserver.EtcdServer, log storage.Storage, mark *walpb.Snapshot, exchange func() error) error {
	mu, slot := field[sync.RWMutex](log, "mux"), field[*wal.WAL](log, "w")
	mu.Lock()
	defer mu.Unlock()
	if err := (*slot).Close(); err != nil {
		return err
	}
	if err := exchange(); err != nil {
		return err
	}
	next, err := wal.Open(s.Logger(), s.Cfg.WALDir(), mark)
	if err != nil {
		return err
	}
	*slot = next
	_, _, _, err = next.ReadAll() // which finds the end to write at
	return err
}

// DropMessages has the server ignore some of its peers' messages before it judges them. It would answer one from a
// removed member, or one for another ID, in a way that ends the sender.
func DropMessages(s *etcdserver.EtcdServer, unwanted func(from, to types.ID) bool) {
	t := stockTransport(s)
	t.Raft = dropping{t.Raft, unwanted}
}

type dropping struct {
	rafthttp.Raft
	unwanted func(from, to types.ID) bool
}

func (d dropping) Process(ctx context.Context, m *raftpb.Message) error {
	if d.unwanted(types.ID(m.GetFrom()), types.ID(m.GetTo())) {
		return nil
	}
	return d.Raft.Process(ctx, m)
}
