package etcddir

import (
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/walfile"
)

// Found makes a new directory for one of several voters that begin together, as the ledger's
// replicas do. Given the same voters, each gets the same log.
func Found(dataDir string, ids walfile.IDs, voters fleet.Membership) error {
	m := walfile.Dir(filepath.Join(dataDir, walfile.MemberName))
	for _, dir := range []string{m.WAL(), m.Snap()} {
		if err := os.MkdirAll(dir, fileutil.PrivateDirMode); err != nil {
			return err
		}
	}
	log := newLog{Metadata: walfile.Metadata{IDs: ids}, term: ids.Member.Generation().FirstTerm()}
	for _, voter := range voters.Sorted() {
		log.change(raftpb.ConfChangeAddNode, voter.ID, newMember(voter.ID, "", voter.URLs[0]))
	}
	if err := createDatabase(m.DB()); err != nil {
		return err
	}
	if err := writeLog(m, log); err != nil {
		return err
	}
	return durable.Sync(m.DB(), m.Snap(), m.WAL(), string(m), dataDir, filepath.Dir(dataDir))
}
