package durable

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A trickle has two pieces on their way to the disk at most: 4 ms of a 125 MB/s volume. Two keep it busy.
	trickleBytes = 256 << 10
	// A piece that takes slowPiece shows that the disk is at its limit, and that others wait too. A cloud volume
	// is instant below its cap, and makes everyone wait above it.
	slowPiece = 10 * time.Millisecond
	// The gap between pieces then grows, within these bounds: 116 and 33 MB/s.
	firstGap, longestGap = 2250 * time.Microsecond, 8 * time.Millisecond
	// A wait of capWait, which is how long a cap holds a piece, adds half to the gap. A shorter one adds less, since a
	// busy disk or CPU causes a few at any pace.
	capWait = 100 * time.Millisecond
	// While pieces are quick the gap shrinks by a tenth in a second, so the limit is met again only after some seconds.
	shrinkTime = 10 * time.Second
	// Each meeting with a cap holds every sync for up to 0.1 s, and a p99 allows that once in 10 s. So for calmPieces
	// after one, which is 30 s, the gap is at least firstGap: that is just below the commonest cap.
	calmPieces = 13_500
	// If the cap is met even so, others use more of it, and the gap stays at sharedGap: 105 MB/s.
	sharedGap = 2500 * time.Microsecond
)

// nextGap is the time from one piece to the next, given how long the last one took.
func nextGap(gap, took time.Duration) time.Duration {
	if took < slowPiece {
		return scaled(gap, 1-max(gap, firstGap).Seconds()/shrinkTime.Seconds())
	}
	return min(max(scaled(gap, 1+min(took, capWait).Seconds()/capWait.Seconds()/2), firstGap), longestGap)
}

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// pace is a gap, and for how many more pieces it may not fall below least.
type pace struct {
	gap, least time.Duration
	calm       int
}

func (p pace) after(took time.Duration) pace {
	switch gap := nextGap(p.gap, took); {
	case took >= capWait/3 && p.calm > 0:
		return pace{gap, sharedGap, calmPieces}
	case took >= slowPiece:
		return pace{gap, max(p.least, firstGap), calmPieces}
	case p.calm > 0:
		return pace{max(gap, p.least), p.least, p.calm - 1}
	default:
		return pace{gap: gap}
	}
}

// Trickle sends a large file to its disk while it is being written, and holds its writer just below the disk's
// speed. Left to the kernel, gigabytes would be queued at once, and every sync on that disk would wait
// behind them (journal/decisions/pacing-repairs.md). It makes nothing durable: the writer still syncs.
// It fails with ErrNoRoom before the file fills the disk.
type Trickle struct {
	file *os.File
	// The bytes before begun are on their way, and those before done have arrived.
	written, begun, done int64
	// The next piece is due one gap after the last was.
	pace
	due time.Time
}

// NewTrickle is for a file that is written from its start to its end.
func NewTrickle(f *os.File) *Trickle { return &Trickle{file: f} }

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
		time.Sleep(time.Until(t.due))
		began := time.Now()
		err := unix.SyncFileRange(int(t.file.Fd()), t.begun, trickleBytes, unix.SYNC_FILE_RANGE_WRITE)
		if err == nil && t.begun > t.done {
			err = unix.SyncFileRange(int(t.file.Fd()), t.done, trickleBytes, wait)
		}
		if err != nil {
			return &os.PathError{Op: "write", Path: t.file.Name(), Err: err}
		}
		t.pace = t.after(time.Since(began))
		t.due = t.due.Add(t.gap)
		if time.Since(t.due) > longestGap { // a late timer is made up for, and a pause is not
			t.due = time.Now()
		}
	}
	return nil
}
