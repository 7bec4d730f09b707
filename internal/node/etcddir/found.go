package etcddir

import (
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// Found makes a new directory for one of several voters that begin together, as the ledger's
// replicas do. Given the same voters, each gets the same log.
func Found(dataDir string, ids IDs, voters fleet.Membership) error {
	m := memberDir(filepath.Join(dataDir, memberName))
	for _, dir := range []string{m.wal(), m.snap()} {
		if err := os.MkdirAll(dir, fileutil.PrivateDirMode); err != nil {
			return err
		}
	}
	log := newLog{metadata: metadata{IDs: ids}, term: ids.Member.Generation().FirstTerm()}
	for _, voter := range voters.Sorted() {
		log.change(raftpb.ConfChangeAddNode, voter.ID, newMember(voter.ID, "", voter.URLs[0]))
	}
	if err := createDatabase(m.db()); err != nil {
		return err
	}
	if err := m.writeLog(log); err != nil {
		return err
	}
	return durable.Sync(m.db(), m.snap(), m.wal(), string(m), dataDir, filepath.Dir(dataDir))
}
