package durable

import (
	"os"

	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
)

// Pages is a Trickle for one commit of a database, whose pages lie anywhere in its file. A small commit is only written.
// A large one goes to the disk piece by piece, within its tenant's share, so that its sync finds little left to queue.
type Pages struct {
	file *os.File
	// pay is told of each piece before it is sent, and may wait.
	pay func(diskshare.Cost)
	// unsent counts the bytes since the last piece began its way to the disk.
	unsent int
}

// NewPages is for a commit that is about to be written.
func NewPages(f *os.File, pay func(diskshare.Cost)) *Pages { return &Pages{file: f, pay: pay} }

// WriteAt writes to the file. An error must fail the commit, since its sync would not report it again.
func (w *Pages) WriteAt(pages []byte, offset int64) (written int, err error) {
	for written < len(pages) && err == nil {
		var n int
		n, err = w.file.WriteAt(pages[written:min(len(pages), written+trickleBytes-w.unsent)], offset+int64(written))
		if written, w.unsent = written+n, w.unsent+n; w.unsent == trickleBytes && err == nil {
			w.unsent = 0
			w.pay(trickleBytes)
			// This waits for the piece before, and then sends this one.
			err = os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(w.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE))
		}
	}
	return written, err
}
