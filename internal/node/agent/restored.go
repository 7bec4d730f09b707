package agent

import (
	"os"
	"path/filepath"
	"time"

	"requorum/internal/core/fleet"
)

// restoredFor is long enough for a volume to be made and attached.
const restoredFor = 5 * time.Minute

func (a *agent) restoredDir() string { return filepath.Join(a.Machine.State(), "restored") }

func (a *agent) restoredPath(b fleet.Backup) string {
	return filepath.Join(a.restoredDir(), filepath.Base(b.SHA256)+".db")
}

// keepRestored sets a snapshot aside that the store has too, for a member that is about to begin from it here.
// If that fails, or the member goes elsewhere, it only costs a download.
func (a *agent) keepRestored(b fleet.Backup, path string) {
	if os.MkdirAll(a.restoredDir(), 0o700) == nil && os.Rename(path, a.restoredPath(b)) == nil {
		time.AfterFunc(restoredFor, func() { _ = os.Remove(a.restoredPath(b)) }) // it may have been taken
	}
}

// takeRestored reports whether it has moved such a snapshot to path. Its own checksum is checked when it is used.
func (a *agent) takeRestored(b fleet.Backup, path string) bool {
	return b.Became == (fleet.Beginning{}) && os.Rename(a.restoredPath(b), path) == nil
}
