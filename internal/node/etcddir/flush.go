package etcddir

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"

	"requorum/internal/durable"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/walfile"
)

// Flush puts on the disk all that a stopped member's files appear to hold. Call it before etcd starts
// again. etcd takes all that it reads at boot to be on the disk: it acknowledges entries that it has
// already without a sync, and bbolt reuses the pages that its newest meta page has freed.
func Flush(dataDir string) error {
	m := walfile.Locate(dataDir)
	names, err := m.Segments()
	if err != nil {
		return err
	}
	if len(names) > 0 { // etcd syncs a segment before it begins the next, and exits if that fails
		if err := writeAgain(filepath.Join(m.WAL(), names[len(names)-1].String()), math.MaxInt64); err != nil {
			return err
		}
	}
	if err := flushDatabase(m); err != nil {
		return err
	}
	return durable.Sync(m.Snap(), m.WAL())
}

// flushDatabase need write only the meta pages again. bbolt writes one after the rest of a commit
// is synced, and until then the rest is free space.
func flushDatabase(m walfile.Dir) error {
	f, err := boltfile.Open(m.DB())
	if err != nil {
		return err
	}
	f.Close()
	return writeAgain(m.DB(), boltfile.MetaPages*f.PageSize)
}

// writeAgain writes the first bytes of a file over themselves, and syncs it. A sync alone proves
// nothing after one that failed: Linux keeps the unwritten pages, calls them clean, and reports the
// failure once. Nobody may be left who saw it, so this is always done.
func writeAgain(path string, limit int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	piece := make([]byte, min(limit, int64(len(walfile.Zeros))))
	for at, n := int64(0), len(piece); at < limit && n == len(piece) && err == nil; at += int64(n) {
		n, err = f.ReadAt(piece, at)
		// Most of a new segment is zeroes that were never written.
		if err = ignore(err, io.EOF); err == nil && !walfile.AllZero(piece[:n]) {
			_, err = f.WriteAt(piece[:n], at)
		}
	}
	return errors.Join(err, f.Sync(), f.Close())
}
