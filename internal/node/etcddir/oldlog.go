package etcddir

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// FreeBytes is the room on a directory's volume, or zero if that can't say.
func FreeBytes(dir string) int64 {
	var volume unix.Statfs_t
	if unix.Statfs(dir, &volume) != nil {
		return 0
	}
	return int64(volume.Bavail) * volume.Bsize
}

// DropOldLog deletes the oldest segments of a stopped member's log, by the rule of etcd's own purge: it leaves
// the newest few, and all that etcd reads at boot. It also leaves the entry at needed, and every later one.
// It deletes nothing unless the log and the database are sound.
func DropOldLog(dataDir string, newest uint, needed fleet.Index) (dropped int, _ error) {
	c, err := read(dataDir)
	if err != nil {
		return 0, err
	}
	names, err := c.dir.Segments()
	needed = min(needed, c.history.Snapshot.Index)
	for ; err == nil && len(names) > max(int(newest), 1) && names[1].First < needed; names = names[1:] {
		// A later one must not be gone while an earlier one comes back.
		if err = os.Remove(filepath.Join(c.dir.WAL(), names[0].String())); err == nil {
			dropped, err = dropped+1, durable.Sync(c.dir.WAL())
		}
	}
	return dropped, err
}
