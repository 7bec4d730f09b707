package member

import (
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/node/turns"
)

const (
	// In bytes a second, all of a machine's work that can wait reads the disk at quietRate at most, which is under a cloud disk's cap.
	// It goes at besideCopyRate, even from memory, while its machine sends or receives a copy.
	quietRate, besideCopyRate = 110 << 20, 8 << 20
	// A read counts as leastRead bytes or more, which keeps such work to 2,400 of a cloud disk's 3,000 requests a second.
	leastRead = 48 << 10
	// mostUnpaid is more than the kernel reads ahead. The process has other readers, whose bytes must not add up.
	mostUnpaid = 16 << 20
)

// background paces one pass over the database that no client waits for.
type background struct {
	turns string
	share *turns.Share
	// passed counts the bytes since the last rest. counted is what the process had read from disks by then.
	passed, counted, unpaid int64
	rested                  time.Time
}

func (m *member) background() *background {
	return &background{turns: m.turnsDir(), share: m.newShare(), counted: bytesRead(), rested: time.Now()}
}

func (m *member) newShare() *turns.Share { return &turns.Share{Dir: m.turnsDir()} }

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
	unpaid := min(b.unpaid+read-b.counted, mostUnpaid)
	fromDisk := min(unpaid, b.passed)
	b.rest(fromDisk)
	b.counted, b.unpaid = read, unpaid-fromDisk
}

// read is told of each read that bypasses the page cache, and sleeps if they go too fast.
func (b *background) read(bytes int) {
	if b.passed += int64(max(bytes, leastRead)); b.passed >= partBytes {
		b.rest(b.passed)
	}
}

// rest waits until the bytes that have passed are due. fromDisk are those of them that were not in memory.
func (b *background) rest(fromDisk int64) {
	var due time.Duration
	if fromDisk > 0 {
		due = time.Duration(fromDisk*int64(b.share.Workers())) * time.Second / quietRate
	}
	if b.turns != "" && turns.AnyTaken(b.turns) {
		due = time.Duration(b.passed) * time.Second / besideCopyRate
	}
	// A sleep that lasts too long is made good at the next rest, but no more than that.
	due = min(due, longestRest)
	if b.rested = b.rested.Add(due); time.Since(b.rested) > due {
		b.rested = time.Now()
	}
	time.Sleep(time.Until(b.rested))
	b.passed = 0
}
