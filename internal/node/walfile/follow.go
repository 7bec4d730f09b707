package walfile

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
)

// followBuffer is small because an idle poll fills it with the zeros after the log's end.
const followBuffer = 32 << 10

// Durable is what a running member's synced log holds.
type Durable struct {
	// Commit is the highest committed entry; Last is the last one, committed or not.
	//
	// etcd keeps a new commit index in memory until it next writes an entry, so on an idle member
	// Commit stays one batch behind. To learn whether a given committed entry is durable, use Last.
	Commit, Last fleet.Position
}

// Follower follows the log of a running member. It is safe for concurrent use.
type Follower struct {
	dir     Dir
	mu      sync.Mutex
	segment *segment
	history History
	durable Durable
}

// Follow returns a follower of a directory's log. It opens nothing until Sync.
func Follow(dataDir string) *Follower { return &Follower{dir: Locate(dataDir)} }

// Sync reads what was appended since the last call, syncs it and says what the log holds. With
// nothing new it costs one read. After an error, the next call starts again from the oldest segment.
func (f *Follower) Sync() (Durable, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.advance(); err != nil {
		f.Reset()
		return Durable{}, err
	}
	return f.durable, nil
}

func (f *Follower) advance() error {
	grew := false
	drain := func() error {
		f.segment.window = f.segment.window[:0]
		return f.segment.Each(func(r Record) error { grew = true; return f.history.add(r) })
	}
	for {
		if f.segment != nil {
			if err := drain(); err != nil {
				return err
			}
			// etcd cuts off a segment's spare room before it begins the next.
			if rest, err := f.segment.peek(f.segment.Offset, WordBytes); err != nil {
				return err
			} else if len(rest) == WordBytes {
				break
			}
		}
		if moved, err := f.nextSegment(drain); err != nil {
			return err
		} else if !moved {
			break
		}
	}
	if !grew {
		return nil
	}
	// Everything that was read is in the page cache by now, and etcd synced the earlier segments.
	if err := unix.Fdatasync(int(f.segment.File.Fd())); err != nil {
		return fmt.Errorf("sync %s: %w", f.segment.File.Name(), err)
	}
	f.durable.Last = f.history.Log.Last
	if at, ok := f.history.Log.At(f.history.Commit); ok && at.Term != 0 {
		f.durable.Commit = at
	}
	return nil
}

func (f *Follower) nextSegment(drain func() error) (bool, error) {
	names, err := f.dir.Segments()
	if err != nil {
		return false, err
	}
	if len(names) == 0 {
		return false, fleet.Refuse(fleet.Empty, "there is no log")
	}
	previous := f.segment
	if previous != nil {
		names = slices.DeleteFunc(names, func(n SegmentName) bool { return n.seq <= previous.name.seq })
		if len(names) == 0 {
			return false, nil
		}
		// It may have grown between the last read and the listing.
		if err := drain(); err != nil {
			return false, err
		}
		if names[0].seq != previous.name.seq+1 { // purged before it was read
			f.Reset()
			previous = nil
		}
	}
	next, err := f.dir.OpenSegment(names[0], make([]byte, 0, followBuffer))
	if err != nil {
		return false, err
	}
	f.segment = next
	if previous != nil {
		Release(previous.File)
	}
	return true, next.follows(previous)
}

// Reset makes the next Sync read the log from its start.
func (f *Follower) Reset() {
	if f.segment != nil {
		Release(f.segment.File)
	}
	f.segment, f.history = nil, History{}
}

// Close releases the follower's file.
func (f *Follower) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Reset()
	return nil
}
