package boltfile

import (
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// Reading through a gap of skipPages costs a cloud disk less than another request.
	skipPages = 16
	// A run of longRun pages shows a file that is laid out in order, so the next beyondPages are fetched too.
	longRun, beyondPages = 32, 256
)

// fetchChildren has the kernel read a branch's children side by side, where the walk would wait for each in turn.
func (f *File) fetchChildren(branch node) {
	ids := make([]uint64, branch.count())
	for i := range ids {
		ids[i] = min(branch.child(i), f.Pages)
	}
	slices.Sort(ids)
	for len(ids) > 0 {
		n := 1
		for n < len(ids) && ids[n]-ids[n-1] <= skipPages {
			n++
		}
		pages := ids[n-1] - ids[0] + 1
		if n >= longRun {
			pages += beyondPages
		}
		_ = unix.Fadvise(int(f.file.Fd()), int64(ids[0])*f.PageSize, int64(pages)*f.PageSize, unix.FADV_WILLNEED) // it is only advice
		ids = ids[n:]
	}
}
