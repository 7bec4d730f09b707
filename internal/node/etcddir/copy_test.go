package etcddir

import (
	"cmp"

	"requorum/internal/core/fleet"
)

// WriteSnapshot writes a snapshot file of a stopped member whose log ends at last.
func WriteSnapshot(dataDir string, last fleet.Position, path string) error {
	c, err := Place{Dir: dataDir}.Open(false)
	defer c.Close() //nolint:staticcheck // It is never nil, and a damaged one can be of use.
	if c.Disk == nil || c.Disk.Log.Last != last {
		return cmp.Or(err, error(fleet.Refuse(fleet.Mismatch, "the log does not end at %s", last)))
	}
	c.Alarms = nil // so that they stay, as in a backup
	return c.WriteSnapshot(path)
}
