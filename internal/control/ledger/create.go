package ledger

import (
	"os"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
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
	m := manifest{Operator: self, Address: p[self], Founded: fleet.NewestVersion}
	var voters fleet.Membership
	for i, name := range p.names() {
		id := fleet.NewMemberID(1, uint32(i+1))
		voters = append(voters, fleet.Peer{ID: id, URLs: []string{p.url(name)}})
		if name == self {
			m.Member = id
		}
	}
	useSmallSegments()
	if err := etcddir.Found(directory(dir).data(), target(fleet.AsSource, m.Member).IDs, voters); err != nil {
		return err
	}
	return directory(dir).write(m)
}
