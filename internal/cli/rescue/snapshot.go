package rescue

import (
	"os"
	"path/filepath"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

// IsSnapshot reports whether a path is a file that stands alone. A member's own database stands for
// its data directory, since the newest writes are only in the log beside it.
func IsSnapshot(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	_, err := etcddir.Find(path, "")
	return err != nil || etcddir.HasChecksum(path)
}

// PrepareSnapshot checks a snapshot, which may be compressed. It returns the path of a plain one with
// no alarm, and the alarms that it had. unverified also takes data that can't be shown to be right.
func PrepareSnapshot(path, scratch string, unverified bool) (string, []Alarm, error) {
	plain, err := unpack(path, scratch)
	if err != nil {
		return "", nil, err
	}
	if !unverified && etcddir.IsBareDatabase(plain) {
		return "", nil, fleet.Refuse(fleet.Invalid, "%s is a member's own database, and not from `etcdctl snapshot save`. The newest writes are only in that "+
			"member's log, so give its data directory. If this is all that is left, add --unverified", path)
	}
	c, err := etcddir.OpenSnapshot(plain, unverified)
	if fleet.ReasonOf(err) == fleet.Damaged {
		return "", nil, fleet.Refuse(fleet.Invalid, "%s is not a sound etcd snapshot: %s", path, asProblem(err).Detail)
	} else if err != nil {
		return "", nil, err
	}
	if !unverified && slices.ContainsFunc(c.Alarms, etcddir.Alarm.Corrupt) {
		return "", nil, fleet.Refuse(fleet.Damaged, "%s has a CORRUPT alarm: its cluster's members differed, and this may come from the wrong one. "+
			"Give their data directories, or add --unverified to take it as it is", path)
	}
	if len(c.Alarms) == 0 && etcddir.HasChecksum(plain) {
		return plain, nil, nil
	}
	clean := filepath.Join(scratch, "snapshot.db")
	return clean, AlarmsOf(c), c.WriteSnapshot(clean)
}
