package volume

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// standbyFile exists while the member's cluster has a standby in another fleet. A member that is restarted with no permit
// learns of that from it (rule 26).
const standbyFile = "has-standby.txt"

// NoteStandby makes or removes that file. With no fate it does nothing.
func NoteStandby(dir string, fate fleet.StandbyFate) error {
	path := filepath.Join(dir, standbyFile)
	switch {
	case fate.Binds():
		return durable.WriteFile(path, []byte("This cluster has a standby in another fleet, and asks about it before it serves.\n"), 0o600)
	case fate == fleet.StandbyRemoved:
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// HasStandby reports whether the file exists.
func HasStandby(dir string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, standbyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
