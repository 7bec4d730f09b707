package member

import (
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/node/turns"
)

const (
	// In bytes a second, work that can wait reads the disk at quietRate at most, which is under a cloud disk's cap.
	// It goes at besideCopyRate, even from memory, while its machine sends or receives a copy.
	quietRate, besideCopyRate = 80 << 20, 8 << 20
	// mostUnpaid is more than the kernel reads ahead. The process has other readers, whose bytes must not add up.
	mostUnpaid = 16 << 20
)

// background paces one pass over the database that no client waits for.
type background struct {
	turns string
	// passed counts the bytes since the last rest. read is what the process had read from disks by then.
	passed, read, unpaid int64
	rested               time.Time
}

func (m *member) background() *background {
	return &background{turns: m.turnsDir(), read: bytesRead(), rested: time.Now()}
}

func bytesRead() int64 {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // fails only for an unknown subject
	return used.Inblock * 512
}

// pass is told of the bytes as they are used, and sleeps if they go too fast.
func (b *background) pass(bytes int) {
	b.passed += int64(bytes)
	if b.passed < partBytes {
		return
	}
	read := bytesRead()
	unpaid := min(b.unpaid+read-b.read, mostUnpaid)
	fromDisk := min(unpaid, b.passed)
	due := time.Duration(fromDisk) * time.Second / quietRate
	if b.turns != "" && turns.AnyTaken(b.turns) {
		due = time.Duration(b.passed) * time.Second / besideCopyRate
	}
	time.Sleep(min(due, longestRest) - time.Since(b.rested))
	*b = background{turns: b.turns, read: read, unpaid: unpaid - fromDisk, rested: time.Now()}
}
