package ledger

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// giveBack returns what root has written in a directory to that directory's owner, whose operator could not read it.
// In one that holds no replica, that is only the lock.
func (d directory) giveBack(replica bool) error {
	var owner unix.Stat_t
	if err := unix.Stat(string(d), &owner); err != nil || os.Geteuid() != 0 || owner.Uid == 0 {
		return err
	}
	root, err := os.OpenRoot(string(d)) // so that no link leads out of it
	if err != nil {
		return err
	}
	defer root.Close()
	written := []string{d.path("lock")}
	if replica {
		written = append(written, d.manifest(), d.data(), d.staging(), d.replaced())
	}
	for _, path := range written {
		err = errors.Join(err, fs.WalkDir(root.FS(), filepath.Base(path), func(name string, _ fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			return root.Lchown(name, int(owner.Uid), int(owner.Gid))
		}))
	}
	return err
}
