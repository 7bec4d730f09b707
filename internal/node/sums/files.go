package sums

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// openFiles keeps the files of snapshots open after bbolt has closed them. All the snapshots of a file share
// one descriptor, so that downloads can't use up those that the log needs.
type openFiles struct {
	mu sync.Mutex
	// of goes by bbolt's own.
	of map[*os.File]*openFile
}

type openFile struct {
	*os.File
	users int
}

func (o *openFiles) share(bolts *os.File) (_ *os.File, done func(), _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.of[bolts]
	if f == nil {
		fd, err := unix.FcntlInt(bolts.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return nil, nil, err
		}
		if o.of == nil {
			o.of = map[*os.File]*openFile{}
		}
		f = &openFile{File: os.NewFile(uintptr(fd), bolts.Name())}
		o.of[bolts] = f
	}
	f.users++
	return f.File, func() {
		o.mu.Lock()
		f.users--
		if f.users == 0 {
			delete(o.of, bolts)
			defer f.Close() // after the lock, since freeing a replaced file takes time
		}
		o.mu.Unlock()
	}, nil
}

func (o *openFiles) any() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.of) > 0
}

// KeepsOldFile reports whether a snapshot still takes up the room of a file that a defragmentation has replaced.
func (b *Backend) KeepsOldFile() bool {
	b.files.mu.Lock()
	defer b.files.mu.Unlock()
	for _, f := range b.files.of {
		var info unix.Stat_t
		if unix.Fstat(int(f.Fd()), &info) == nil && info.Nlink == 0 {
			return true
		}
	}
	return false
}
