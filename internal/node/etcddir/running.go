package etcddir

import (
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// ChangeIn returns the membership change that an entry of type EntryConfChange holds.
func ChangeIn(e *raftpb.Entry) (fleet.LoggedChange, error) {
	return parseChange(entry{Position: fleet.Position{Term: fleet.Term(e.GetTerm()), Index: fleet.Index(e.GetIndex())}, payload: e.GetData()})
}

// Received returns the membership, and the removed IDs, of a snapshot that etcd has yet to install.
func Received(dataDir string, at fleet.Index) (fleet.Membership, []fleet.MemberID, error) {
	db, err := readDatabase(locate(dataDir).incoming(at))
	if err != nil {
		return nil, nil, err
	}
	return db.membership(), db.removed, nil
}
