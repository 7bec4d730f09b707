package etcddir

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/walfile"
)

// StagedLog is the log that Rewrite would give a warm joiner, beside that of a member which goes on running.
type StagedLog struct {
	live, staged walfile.Dir
	// Base is the entry that it begins after.
	Base fleet.Position
}

// StageLog changes nothing that the member uses. The member must save no entry from then until Exchange.
func StageLog(dataDir string, t Target) (StagedLog, error) {
	from, err := readFrom(dataDir, t.KeepFrom)
	if err == nil {
		err = t.accepts(from.disk)
	}
	if err != nil {
		return StagedLog{}, err
	}
	log := t.plan(from)
	s := StagedLog{from.dir, walfile.Dir(filepath.Join(dataDir, stagedName)), log.kept.Base}
	err = errors.Join(Discard(dataDir), os.Mkdir(string(s.staged), fileutil.PrivateDirMode), os.Mkdir(s.staged.WAL(), fileutil.PrivateDirMode))
	if err == nil {
		err = errors.Join(writeLog(s.staged, log), durable.Sync(s.staged.WAL()))
	}
	return s, err
}

// Exchange atomically and durably makes it the directory's log. Discard then removes the old one.
func (s StagedLog) Exchange() error {
	if err := exchange(s.staged.WAL(), s.live.WAL()); err != nil {
		return err
	}
	return durable.Sync(string(s.live))
}
