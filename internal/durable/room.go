package durable

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"requorum/internal/core/room"
)

// DiskOf measures the file system that has the path. It is zero if that can't say.
func DiskOf(path string) room.Disk {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return room.Disk{}
	}
	return diskFrom(&fs)
}

// ErrNoRoom ends a copy that would leave the other members on its disk too little.
var ErrNoRoom = errors.New("the disk has too little room for this copy")

// fstatfs is replaced by tests.
var fstatfs = unix.Fstatfs

// checkRoom refuses to go on with a file of which so much has been written.
func checkRoom(f *os.File, written int64) error {
	var fs unix.Statfs_t
	if fstatfs(int(f.Fd()), &fs) == nil && diskFrom(&fs).Overdrawn(written, room.Recovery) {
		return &os.PathError{Op: "write", Path: f.Name(), Err: ErrNoRoom}
	}
	return nil
}

func diskFrom(fs *unix.Statfs_t) room.Disk {
	// Some network file systems claim to have no end, and a fleet's disks are added up.
	const most = 1 << 48
	bytes := func(blocks uint64) int64 { return int64(min(float64(blocks)*float64(fs.Frsize), most)) }
	return room.Disk{Size: bytes(fs.Blocks), Free: bytes(fs.Bavail)}
}
