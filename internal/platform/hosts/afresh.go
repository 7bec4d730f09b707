package hosts

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/platform/orchestrator"
)

// WasRemoved is why a machine can't join under its old name.
const WasRemoved fleet.Reason = "removed"

// SetAside makes the directory of a removed machine that has no volumes ready to join as a new one. It deletes
// nothing: the machine's key, seals and mirrors move to removed/NAME.
func (s Site) SetAside(name fleet.MachineID) error {
	volumes, aside := orchestrator.MachineDir(s).Volumes(), filepath.Join(string(s), "removed", string(name))
	left, err := os.ReadDir(volumes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(left, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }) {
		return fleet.Refuse(WasRemoved, "%s was removed from the fleet, and %s still has its volumes: copy what you need, and empty it", name, volumes)
	}
	entries, err := os.ReadDir(string(s))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	move := func(name string) error {
		if err := os.Rename(filepath.Join(string(s), name), filepath.Join(aside, name)); err != nil {
			return err
		}
		return durable.Sync(aside, string(s))
	}
	// The key goes last. Until then the directory has its old name, so a try after a crash comes here again.
	key := filepath.Base(string(s.Credentials()))
	for _, e := range entries {
		if slices.Contains([]string{key, filepath.Base(volumes), "removed", "lost+found"}, e.Name()) {
			continue
		}
		if err := move(e.Name()); err != nil {
			return err
		}
	}
	return move(key)
}
