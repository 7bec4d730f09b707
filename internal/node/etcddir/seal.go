package etcddir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"requorum/internal/platform/durable"
)

// IsEmpty reports whether a directory holds nothing but a lost+found, or the note of a Seal that was killed.
func IsEmpty(dir string) bool {
	files, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(files, func(f fs.DirEntry) bool {
		return f.Name() != "lost+found" && (f.Name() != sealedName || !f.Type().IsRegular())
	})
}

// Seal makes stock etcd refuse a data directory, by exchanging its member directory for a file that
// holds the note. Moving or deleting the data would not do: etcd would start an empty cluster.
// A directory that is sealed already is left as it is.
func Seal(dataDir string, note []byte) error {
	if IsSealed(dataDir) {
		return durable.Sync(dataDir)
	}
	live, aside := filepath.Join(dataDir, memberName), filepath.Join(dataDir, sealedName)
	if err := createFile(aside, func(f *os.File) error { _, err := f.Write(note); return errors.Join(err, f.Sync()) }); err != nil {
		return err
	}
	return replace(live, aside)
}

// SealNote returns the note of a sealed directory.
func SealNote(dataDir string) ([]byte, error) {
	return os.ReadFile(filepath.Join(dataDir, memberName))
}

// Unseal undoes Seal exactly.
func Unseal(dataDir string) error {
	live, aside := filepath.Join(dataDir, memberName), filepath.Join(dataDir, sealedName)
	if IsSealed(dataDir) {
		if err := exchange(live, aside); errors.Is(err, fs.ErrNotExist) {
			aside = live // it was empty
		} else if err != nil {
			return err
		}
	}
	// Unlike os.Remove, this can't take a directory.
	if err := unix.Unlink(aside); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &os.PathError{Op: "remove", Path: aside, Err: err}
	}
	return durable.Sync(dataDir)
}
