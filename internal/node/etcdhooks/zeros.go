package etcdhooks

import (
	"io"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

const blockBytes = 4096

var zeroBlock [blockBytes]byte

// Zeros writes zeros ahead of the end of etcd's log. etcd only reserves that room, which already reads as zeros, so
// no reader can tell the difference, before or after a power cut. Its zero value is ready for use.
type Zeros struct {
	// segment has been written up to through.
	segment *fileutil.LockedFile
	through int64
}

// WriteAhead sees to it that the log's newest segment has been written for so many bytes beyond its end, and returns how many
// it has. The next save's sync covers them. They never reach beyond the segment, nor into the block that has the last record.
func (z *Zeros) WriteAhead(log storage.Storage, bytes int64) (room int64) {
	reopening := field[sync.RWMutex](log, "mux")
	reopening.RLock()
	defer reopening.RUnlock()
	w := *field[*wal.WAL](log, "w")
	mu, segments := field[sync.Mutex](w, "mu"), field[[]*fileutil.LockedFile](w, "locks")
	mu.Lock()
	defer mu.Unlock()
	if newest := (*segments)[len(*segments)-1]; newest != z.segment {
		z.segment, z.through = newest, 0
	}
	end, err := z.segment.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0
	}
	// A block at a time, since a larger write makes the kernel treat all of it as one page that each save dirties.
	z.through = max(z.through, (end+blockBytes-1)/blockBytes*blockBytes)
	for ; z.through < end+bytes && z.through+blockBytes <= wal.SegmentSizeBytes; z.through += blockBytes {
		if _, err := z.segment.WriteAt(zeroBlock[:], z.through); err != nil {
			break // the save meets the same error, if it matters
		}
	}
	return z.through - end
}
