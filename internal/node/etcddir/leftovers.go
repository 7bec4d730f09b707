package etcddir

import (
	"errors"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Leftovers are files that nothing reads. Only whoever has the volume's lock may drop them.
type Leftovers []string

// HalfCopies finds the copies of the database that a crash in a defragmentation leaves.
func HalfCopies(dataDir string) Leftovers { return matches(datadir.ToSnapDir(dataDir), "db.tmp.*") }

// DropLeftovers drops those, and the copies that etcd makes of a log segment before it cuts off a torn end.
func DropLeftovers(dataDir string) error {
	return append(HalfCopies(dataDir), matches(datadir.ToWALDir(dataDir), "*.wal.broken")...).Drop()
}

// Drop deletes them.
func (l Leftovers) Drop() (err error) {
	for _, path := range l {
		if failure := os.Remove(path); !errors.Is(failure, os.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func matches(dir, pattern string) (found Leftovers) {
	files, _ := os.ReadDir(dir) // whoever needs the directory meets the same error
	for _, f := range files {
		if matched, _ := filepath.Match(pattern, f.Name()); matched { // the patterns are well formed
			found = append(found, filepath.Join(dir, f.Name()))
		}
	}
	return found
}
