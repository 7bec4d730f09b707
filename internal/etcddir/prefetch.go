package etcddir

import (
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	prefetchers = 8
	// prefetchChunk is each prefetcher's share at a time.
	prefetchChunk = 16 << 20
)

// Prefetch reads a directory into the page cache, to hide a cold boot. Run it beside the boot: etcd
// faults its database in from one thread, which leaves most of a disk's queue empty.
func Prefetch(dataDir string) error {
	m := locate(dataDir)
	names, err := m.segments()
	if err != nil {
		return err
	}
	var paths []string
	for _, name := range names {
		paths = append(paths, filepath.Join(m.wal(), name.String()))
	}
	var group errgroup.Group
	group.SetLimit(prefetchers)
	// The log comes first, since the testimony waits for it.
	for _, path := range append(paths, m.db()) {
		f, size, err := openRegular(path)
		if err != nil {
			group.Go(func() error { return err })
			continue
		}
		defer release(f)
		for at := int64(0); at < size; at += prefetchChunk {
			group.Go(func() error {
				// Unlike a read, this copies nothing; unlike advice, it is not cut to the read-ahead limit.
				chunk, err := unix.Mmap(int(f.Fd()), at, int(min(prefetchChunk, size-at)), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
				if err != nil {
					return err
				}
				return unix.Munmap(chunk)
			})
		}
	}
	return group.Wait()
}
