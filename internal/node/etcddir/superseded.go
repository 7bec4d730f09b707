package etcddir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// supersededPrefix begins the name of a member directory that a rewrite could not use in full.
const supersededPrefix = memberName + ".before-"

// RemoveSuperseded deletes the member directories that rewrites set aside before a time.
func RemoveSuperseded(dataDir string, before time.Time) error {
	entries, err := os.ReadDir(dataDir)
	for _, entry := range entries {
		// Setting it aside was a rename, which moves only the change time.
		var stat unix.Stat_t
		path := filepath.Join(dataDir, entry.Name())
		if strings.HasPrefix(entry.Name(), supersededPrefix) && unix.Lstat(path, &stat) == nil && time.Unix(stat.Ctim.Unix()).Before(before) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}
