package etcddir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// supersededPrefix begins the name of a member directory that a rewrite could not use in full, or was asked to set aside.
const supersededPrefix = walfile.MemberName + ".before-"

// superseded lists the member directories that rewrites set aside.
func superseded(dataDir string) (dirs []walfile.Dir, _ error) {
	entries, err := os.ReadDir(dataDir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), supersededPrefix) {
			dirs = append(dirs, walfile.Dir(filepath.Join(dataDir, entry.Name())))
		}
	}
	return dirs, err
}

// RemoveSuperseded deletes those that were set aside before a time, unless they have remnants or may yet be put back.
func RemoveSuperseded(dataDir string, before time.Time) error {
	dirs, err := superseded(dataDir)
	err = errors.Join(err, removeDropped(dataDir))
	for _, dir := range dirs {
		// Setting it aside was a rename, which moves only the change time.
		var stat unix.Stat_t
		if unix.Lstat(string(dir), &stat) != nil || !time.Unix(stat.Ctim.Unix()).Before(before) || unix.Access(asideNote(dir), unix.F_OK) == nil {
			continue
		}
		needed, failure := hasRemnants(dir)
		if !needed && failure == nil {
			failure = os.RemoveAll(string(dir))
		}
		err = errors.Join(err, failure)
	}
	return err
}

// hasRemnants reports whether a directory that could be a source has entries past those that it gives one.
func hasRemnants(m walfile.Dir) (bool, error) {
	c, err := readDir(m, 0)
	if c.disk == nil && fleet.ReasonOf(err) == "" {
		return false, err
	} else if c.disk == nil {
		return false, nil
	}
	r, err := findRemnants(m, c.disk.Log.Last)
	return len(r.entries) > 0, err
}
