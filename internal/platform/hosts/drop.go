package hosts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/durable"
	"requorum/internal/wire/rpc"
)

// uncheckedPrefix stands in for a directory, which a full disk could not make.
const uncheckedPrefix = "unchecked-"

// unchecked is where a directory lies while its owner is read. It is never deleted there.
func (d *Disks) unchecked(id fleet.VolumeID) string {
	return filepath.Join(string(d.dir), uncheckedPrefix+string(id))
}

// drop takes the directory away in one step. The agent then kills any member that still runs on it.
func (d *Disks) drop(_ context.Context, req drop) (none rpc.None, err error) {
	if !validVolume(req.Volume) {
		return none, fleet.Refuse(fleet.Invalid, "%.80q is not a volume's ID", req.Volume)
	}
	d.working.Lock()
	defer d.working.Unlock()
	path, aside := d.dir.Volume(req.Volume), filepath.Join(d.trash(), fmt.Sprint(req.Volume, "-", time.Now().UnixNano()))
	switch {
	case req.IfBlank:
		if err = os.Remove(path); errors.Is(err, syscall.ENOTEMPTY) {
			return none, nil
		}
	case req.Owner != "":
		err = d.moveIfOwned(message.VolumeRef{UID: req.Owner, Volume: req.Volume}, aside)
	default:
		err = os.Rename(path, aside)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	if err := errors.Join(os.RemoveAll(d.dir.Placement(req.Volume)), durable.Sync(d.dir.Volumes(), d.placements())); err != nil {
		return none, err
	}
	d.mu.Lock()
	delete(d.ports, req.Volume)
	delete(d.stable, req.Volume)
	d.mu.Unlock()
	go func() { _ = os.RemoveAll(aside) }() // whatever is left goes at the next start
	return none, nil
}

// moveIfOwned reads the directory only once it has left its place, where a person could still exchange it for another (rule 18).
func (d *Disks) moveIfOwned(order message.VolumeRef, to string) error {
	if d.CheckOwner == nil {
		return fleet.Refuse(fleet.Unchecked, "%s can't read whose data %s holds", d.machine.ID, order.Volume)
	}
	taken := d.unchecked(order.Volume)
	if err := os.Rename(d.dir.Volume(order.Volume), taken); err != nil {
		return err
	}
	err := d.CheckOwner(taken, order)
	if err == nil {
		err = os.Rename(taken, to)
	}
	if err != nil {
		d.putBack(order.Volume)
	}
	return err
}

// putBackUnchecked undoes the deletions that a crash cut short.
func (d *Disks) putBackUnchecked() error {
	entries, err := os.ReadDir(string(d.dir))
	for _, entry := range entries {
		if id, taken := strings.CutPrefix(entry.Name(), uncheckedPrefix); taken {
			d.putBack(fleet.VolumeID(id))
		}
	}
	return err
}

func (d *Disks) putBack(id fleet.VolumeID) {
	if err := os.Rename(d.unchecked(id), d.dir.Volume(id)); err != nil {
		slog.Error("a volume that was not deleted can't be put back", "volume", id, "error", err)
	}
}
