package sums

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable"
	"requorum/internal/durable/budget"
	"requorum/internal/node/boltfile"
)

// A walk of a scattered database's tree reads one page at a time, at a tenth of the disk's speed. It is quicker to read the
// file in its own order, and to sort the rows on the disk. They are dealt onto piles, each for a span of revisions, in one
// scratch file. Each pile is then read back and sorted by itself.

// Each of up to mostPiles is written in pieces of pieceBytes, which a disk reads at its full speed.
const mostPiles, pieceBytes = 128, 64 << 10

// pile has the rows from one place up to the next pile's.
type pile struct {
	first keyRow
	// pieces are where it lies in the scratch file, and unwritten is the rest.
	pieces    []extent
	unwritten []byte
}

type extent struct{ at, size int64 }

type wholeRow struct{ key, value []byte }

// inOrder proves the snapshot, and visits its key rows in the database's order. It may use as much room as those take, in dir.
func (s snapshot) inOrder(dir string, visit boltfile.Visitor) error {
	if (Copy{s}).BestOrder().OfFile() {
		return s.sortOnDisk(dir, visit)
	}
	f := s.file()
	f.ReadAhead, f.OnRead = true, budget.Read(diskshare.Awaited).Pass
	return s.proveShowing(f, true, visit)
}

// proveShowing ends soon after the first error from visit.
func (s snapshot) proveShowing(f *boltfile.File, inKeyOrder bool, visit boltfile.Visitor) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var failed error
	err := s.proveBy(ctx, f, func(found *scan) {
		found.inKeyOrder, found.show = inKeyOrder, func(key, value []byte) {
			if failed != nil {
				cancel()
			} else {
				failed = visit(key, value)
			}
		}
	})
	if failed != nil {
		return failed
	}
	return err
}

func (s snapshot) sortOnDisk(dir string, visit boltfile.Visitor) error {
	scratch, err := os.CreateTemp(dir, "db.tmp.*") // a boot deletes these
	if err != nil {
		return err
	}
	defer os.Remove(scratch.Name())
	defer scratch.Close() // first, since an agent kills a member that has a deleted file open for writing
	piles, size, err := s.deal(scratch)
	if err != nil || size == 0 {
		return err
	}
	mapped, err := unix.Mmap(int(scratch.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(mapped) }() // it fails only for a range that is not mapped
	_ = unix.Madvise(mapped, unix.MADV_RANDOM) // it is only advice, and keeps the kernel from reading other piles ahead
	reading := budget.Read(diskshare.Awaited)
	for _, p := range piles {
		var rows []wholeRow
		for _, piece := range p.pieces {
			_ = unix.Fadvise(int(scratch.Fd()), piece.at, piece.size, unix.FADV_WILLNEED) // so is this
			if rows, err = appendRows(rows, mapped[piece.at:][:piece.size]); err != nil {
				return err
			}
			reading.Pass(int(piece.size))
		}
		slices.SortFunc(rows, func(a, b wholeRow) int { return bytes.Compare(a.key, b.key) })
		for _, row := range rows {
			if err := visit(row.key, row.value); err != nil {
				return err
			}
		}
		for _, piece := range p.pieces { // so that the scratch file shrinks as the visitor's grows, where the file system can do that
			_ = unix.Fallocate(int(scratch.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, piece.at, piece.size)
		}
	}
	return nil
}

// deal reads the snapshot in its file's order, and writes the piles. Each piece is padded to whole blocks, so that it can be freed alone.
func (s snapshot) deal(scratch *os.File) (piles []pile, size int64, _ error) {
	const blockBytes = 4096
	out := durable.NewTrickle(scratch, diskshare.Awaited)
	write := func(p *pile) error {
		p.unwritten = append(p.unwritten, make([]byte, -len(p.unwritten)&(blockBytes-1))...)
		written, err := out.Write(p.unwritten)
		p.pieces, p.unwritten, size = append(p.pieces, extent{size, int64(written)}), p.unwritten[:0], size+int64(written)
		if written > 2*pieceBytes { // a large value must not keep its room
			p.unwritten = nil
		}
		return err
	}
	for _, first := range s.b.evenPlaces(mostPiles) {
		piles = append(piles, pile{first: first})
	}
	f := s.file()
	defer f.FromDisk()()
	f.OnRead = budget.ReadDirectly(diskshare.Awaited)
	err := s.proveShowing(f, false, func(key, value []byte) error {
		later, _ := slices.BinarySearchFunc(piles[1:], place(key).next(), func(p pile, at keyRow) int { return p.first.compare(at) })
		p := &piles[later]
		if p.unwritten = protowire.AppendBytes(protowire.AppendBytes(p.unwritten, key), value); len(p.unwritten) < pieceBytes {
			return nil
		}
		return write(p)
	})
	for i := 0; i < len(piles) && err == nil; i++ {
		if len(piles[i].unwritten) > 0 {
			err = write(&piles[i])
		}
	}
	return piles, size, err
}

// appendRows adds the rows of a piece. Damage that it misses shows when they are added up.
func appendRows(rows []wholeRow, piece []byte) ([]wholeRow, error) {
	for len(piece) > 0 && piece[0] != 0 { // no key is empty, so a zero is padding
		key, keyBytes := protowire.ConsumeBytes(piece)
		value, valueBytes := protowire.ConsumeBytes(piece[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			return nil, errors.New("a scratch file did not read back as it was written")
		}
		rows, piece = append(rows, wholeRow{key, value}), piece[keyBytes+valueBytes:]
	}
	return rows, nil
}

// evenPlaces divides the key rows into about so many parts of equal count, and returns where each begins.
func (t *Table) evenPlaces(parts int) []keyRow {
	t.mu.RLock()
	defer t.mu.RUnlock()
	places, step := []keyRow{{}}, len(t.keys.chunks)/parts+1
	for i := step; i < len(t.keys.chunks); i += step {
		places = append(places, keyRow{revision: t.keys.chunks[i].first.Revision, part: t.keys.chunks[i].first.Part})
	}
	return places
}
