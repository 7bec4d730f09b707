package member

import "golang.org/x/sys/unix"

// bootWork measures how far a boot has come, from outside etcd and bbolt, which say nothing until they are done. A boot
// reads its database, or maps pages that its agent has read for it, and builds an index. So it either reads from the disk
// or takes up more memory than it has before, and a boot that hangs does neither.
func bootWork() (bytes int64) {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // fails only for an unknown subject
	return used.Inblock*512 + used.Maxrss*1024
}
