package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/fleet"
)

// Create makes one replica of a new, empty ledger. Call it once for each, with the same operators:
// their rpc host:port by name. Start never creates a ledger, so a wiped disk can't begin a second.
func Create(dir string, self fleet.OperatorID, operators map[fleet.OperatorID]string) error {
	p, err := peersOf(self, operators)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fleet.Refuse(fleet.Invalid, "%s is not empty: a ledger is created only once", dir)
	}
	const generation fleet.Generation = 1
	var id fleet.MemberID
	var entries []*raftpb.Entry
	for i, name := range p.names() {
		member := fleet.NewMemberID(generation, uint32(i+1))
		if name == self {
			id = member
		}
		context, err := json.Marshal(membership.Member{ID: types.ID(member), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{p.url(name)}}})
		if err != nil {
			return err
		}
		entries = append(entries, &raftpb.Entry{
			Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(generation.FirstTerm())), Index: new(uint64(i + 1)),
			Data: pbutil.MustMarshalMessage(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(member)), Context: context}),
		})
	}
	data := directory(dir).data()
	useSmallSegments()
	if err := os.MkdirAll(datadir.ToSnapDir(data), 0o700); err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(data), pbutil.MustMarshalMessage(&pb.Metadata{
		NodeID: new(uint64(id)), ClusterID: new(uint64(uid.EtcdClusterID(generation))),
	}))
	if err != nil {
		return fmt.Errorf("creating the ledger's log: %w", err)
	}
	state := &raftpb.HardState{Term: new(uint64(generation.FirstTerm())), Commit: new(uint64(len(entries)))}
	if err := errors.Join(log.Save(state, entries), log.Close()); err != nil {
		return err
	}
	return directory(dir).write(manifest{Operator: self, Address: p[self], Member: id})
}
