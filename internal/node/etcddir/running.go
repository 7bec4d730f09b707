package etcddir

import (
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// ChangeIn returns the membership change that an entry of type EntryConfChange holds.
func ChangeIn(e *raftpb.Entry) (fleet.LoggedChange, error) {
	return walfile.ParseChange(walfile.Entry{Position: fleet.Position{Term: fleet.Term(e.GetTerm()), Index: fleet.Index(e.GetIndex())}, Payload: e.GetData()})
}

// Received returns the membership, and the removed IDs, of a snapshot that etcd has yet to install.
func Received(dataDir string, at fleet.Index) (fleet.Membership, []fleet.MemberID, error) {
	db, err := etcddb.Read(walfile.Locate(dataDir).Incoming(at))
	if err != nil {
		return nil, nil, err
	}
	return db.Membership(), db.Removed, nil
}
