package durable

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable/budget"
)

// A trickle has two pieces on their way to the disk at most: 4 ms of a 125 MB/s volume. Two keep it busy.
const trickleBytes = 256 << 10

// Trickle sends a large file to its disk while it is being written, and holds its writer to its share of
// the disk. Left to the kernel, gigabytes would be queued at once, and every sync on that disk would wait
// behind them (journal/decisions/pacing-repairs.md). It makes nothing durable: the writer still syncs.
// It fails with ErrNoRoom before the file fills the disk.
type Trickle struct {
	file *os.File
	// The bytes before begun are on their way, and those before done have arrived.
	written, begun, done int64
	account              *budget.Account
}

// NewTrickle is for a file that is written from its start to its end.
func NewTrickle(f *os.File, class diskshare.Class) *Trickle {
	return &Trickle{file: f, account: budget.Open(class)}
}

// Write writes to the file.
func (t *Trickle) Write(p []byte) (int, error) {
	n, err := t.file.Write(p)
	if err != nil {
		return n, err
	}
	return n, t.Reached(t.written + int64(n))
}

// Reached says that the file has been written up to an offset in some other way. An error must not be
// ignored by one who writes through the same descriptor, since its sync would not report it again.
func (t *Trickle) Reached(offset int64) error {
	const wait = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	for t.written = offset; t.written-t.begun >= trickleBytes; t.done, t.begun = t.begun, t.begun+trickleBytes {
		if err := checkRoom(t.file, t.written); err != nil {
			return err
		}
		t.account.Spend(trickleBytes)
		began := time.Now()
		err := unix.SyncFileRange(int(t.file.Fd()), t.begun, trickleBytes, unix.SYNC_FILE_RANGE_WRITE)
		if err == nil && t.begun > t.done {
			err = unix.SyncFileRange(int(t.file.Fd()), t.done, trickleBytes, wait)
		}
		if err != nil {
			return &os.PathError{Op: "write", Path: t.file.Name(), Err: err}
		}
		t.account.Waited(time.Since(began))
	}
	return nil
}
