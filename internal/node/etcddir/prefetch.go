package etcddir

import (
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable/budget"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// A prefetch has this many chunks of this size in flight. Every sync on the disk, or through the
// machine's link to its disks, waits behind them.
const prefetchers, prefetchChunk = 4, 1 << 20

// A database over prefetchUpTo is left to its member's scan, which reads at the disk's speed. With a short cache, whatever was
// fetched far ahead of that scan would be read twice.
const prefetchUpTo = 256 << 20

// Prefetch reads what a start needs of a directory into the page cache, to hide a cold boot. Run it beside the boot: etcd
// faults its database in from one thread, which leaves most of a disk's queue empty.
func Prefetch(dataDir string) error {
	m := walfile.Locate(dataDir)
	names, err := m.Segments()
	if err != nil {
		return err
	}
	names = recent(names, m.LastMark())
	if info, err := os.Stat(m.DB()); err == nil && info.Size() > prefetchUpTo || sums.StartsQuickly(m.DB(), m.Index()) {
		return prefetch(pathsOf(m, names))
	}
	return prefetch(append(pathsOf(m, names), m.DB())) // the log first, since the checks before a start wait for it
}

// PrefetchRecent fetches only what ReadRecent is sure to read. Use it on a volume that has just
// arrived, and may only be asked for its tail: fetching its database would make that wait.
func PrefetchRecent(dataDir string) error {
	m := walfile.Locate(dataDir)
	names, err := m.Segments()
	if err != nil {
		return err
	}
	return prefetch(pathsOf(m, names[max(0, len(names)-recentSegments):]))
}

func pathsOf(m walfile.Dir, names []walfile.SegmentName) (paths []string) {
	for _, name := range names {
		paths = append(paths, filepath.Join(m.WAL(), name.String()))
	}
	return paths
}

func prefetch(paths []string) error {
	var group errgroup.Group
	group.SetLimit(prefetchers)
	reading := budget.Read(diskshare.Urgent)
	for _, path := range paths {
		f, size, err := walfile.OpenRegular(path)
		if err != nil {
			group.Go(func() error { return err })
			continue
		}
		defer walfile.Release(f)
		for at := int64(0); at < size; at += prefetchChunk {
			group.Go(func() error {
				// A fault would make the kernel read far beyond the chunk, and advice does not.
				if err := unix.Fadvise(int(f.Fd()), at, prefetchChunk, unix.FADV_WILLNEED); err != nil {
					return err
				}
				// This waits for the chunk, and unlike a read copies nothing.
				chunk, err := unix.Mmap(int(f.Fd()), at, int(min(prefetchChunk, size-at)), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
				if err != nil {
					return err
				}
				reading.Pass(len(chunk))
				return unix.Munmap(chunk)
			})
		}
	}
	return group.Wait()
}
