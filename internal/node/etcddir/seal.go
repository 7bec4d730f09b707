package etcddir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/walfile"
)

// IsEmpty reports whether a directory holds nothing but a lost+found, or the note of a Seal that was killed.
func IsEmpty(dir string) bool {
	files, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(files, func(f fs.DirEntry) bool {
		return f.Name() != "lost+found" && (f.Name() != walfile.SealedName || !f.Type().IsRegular())
	})
}

// Seal makes stock etcd refuse a data directory, by exchanging its member directory for a file that
// holds the note. Moving or deleting the data would not do: etcd would start an empty cluster.
// A directory that is sealed already is left as it is.
func Seal(dataDir string, note []byte) error {
	if walfile.IsSealed(dataDir) {
		return durable.Sync(dataDir)
	}
	aside, err := writeAside(dataDir, note)
	if err != nil {
		return err
	}
	return replace(filepath.Join(dataDir, walfile.MemberName), aside)
}

// Reserve seals a directory that has no etcd data. It refuses with Busy if an etcd has begun there.
func Reserve(dataDir string, note []byte) error {
	aside, err := writeAside(dataDir, note)
	if err != nil {
		return err
	}
	// The kernel puts no file in the place of a directory, so nothing can come between a check and this.
	if err = unix.Rename(aside, filepath.Join(dataDir, walfile.MemberName)); errors.Is(err, unix.EISDIR) {
		return errors.Join(fleet.Refuse(fleet.Busy, "an etcd has started in %s: stop it, and empty that directory or choose another", dataDir), os.Remove(aside))
	} else if err != nil {
		return &os.PathError{Op: "seal", Path: dataDir, Err: err}
	}
	return syncDataDir(dataDir)
}

// writeAside writes the note beside the member directory. If someone removed an earlier seal by hand to
// use the directory again, the data that it covered is still there, and is kept under another name.
func writeAside(dataDir string, note []byte) (string, error) {
	aside := filepath.Join(dataDir, walfile.SealedName)
	if info, err := os.Lstat(aside); err == nil && !info.Mode().IsRegular() {
		if err := os.Rename(aside, aside+time.Now().UTC().Format("-before-20060102T150405.000")); err != nil {
			return "", err
		}
	}
	return aside, createFile(aside, func(f *os.File) error { _, err := f.Write(note); return errors.Join(err, f.Sync()) })
}

// IsReserved reports whether a directory has a seal that covers no data.
func IsReserved(dataDir string) bool {
	info, err := os.Stat(filepath.Join(dataDir, walfile.SealedName))
	return walfile.IsSealed(dataDir) && (err != nil || !info.IsDir())
}

// SealNote returns the note of a sealed directory.
func SealNote(dataDir string) ([]byte, error) {
	return os.ReadFile(filepath.Join(dataDir, walfile.MemberName))
}

// Unseal undoes Seal exactly.
func Unseal(dataDir string) error {
	live, aside := filepath.Join(dataDir, walfile.MemberName), filepath.Join(dataDir, walfile.SealedName)
	if walfile.IsSealed(dataDir) {
		if err := exchange(live, aside); errors.Is(err, fs.ErrNotExist) {
			aside = live // it was empty
		} else if err != nil {
			return err
		}
	}
	// Anything but a file is the data of an earlier seal.
	if info, err := os.Lstat(aside); err == nil && info.Mode().IsRegular() {
		if err := os.Remove(aside); err != nil {
			return err
		}
	}
	return durable.Sync(dataDir)
}
