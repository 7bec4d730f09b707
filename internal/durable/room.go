package durable

import (
	"golang.org/x/sys/unix"

	"requorum/internal/core/room"
)

// DiskOf measures the file system that has the path. It is zero if that can't say.
func DiskOf(path string) room.Disk {
	var fs unix.Statfs_t
	if unix.Statfs(path, &fs) != nil {
		return room.Disk{}
	}
	// Some network file systems claim to have no end, and a fleet's disks are added up.
	const most = 1 << 48
	bytes := func(blocks uint64) int64 { return int64(min(float64(blocks)*float64(fs.Frsize), most)) }
	return room.Disk{Size: bytes(fs.Blocks), Free: bytes(fs.Bavail)}
}
