package boltfile

import (
	"io"
	"maps"
	"slices"
)

// A database is copied as the nodes that a walk or a scan of it loads, in that order. The receiver makes the same walk over the
// stream, and so checks each node once, as it arrives. It numbers them afresh, and writes them one after another.

const (
	metaPage, freeListPage = 4, 16
	// headPages are the meta pages, and the list of free pages. Without that list bbolt would read the whole file to make one.
	headPages = MetaPages + 1
)

// packer writes the nodes that have been walked, each after its children.
type packer struct {
	in   io.Reader
	out  io.Writer
	next uint64
	// roots has the new page of each bucket that has been walked to its end.
	roots map[uint64]uint64
	// piece gathers what onPiece is given next.
	piece      Piece
	onPiece    func(Piece)
	leavesStay bool
}

// Arriving reads a state from what OnNode was shown, and must be walked in the same order. It writes
// a file with no free pages to out, which Finish completes. The pieces make up the same stream again.
func Arriving(s State, in io.Reader, out io.Writer, onPiece func(Piece)) (*File, error) {
	if s.PageSize < minPageBytes || s.PageSize > maxPageBytes || s.Pages > mostPages {
		return nil, damaged("no database has %d pages of %d bytes", s.Pages, s.PageSize)
	}
	f := At(nil, s)
	f.packer = &packer{in: in, out: out, next: headPages, roots: map[uint64]uint64{}, onPiece: onPiece}
	_, err := out.Write(make([]byte, headPages*s.PageSize))
	return f, err
}

// arrive reads the next node's first page, or the rest of it.
func (f *File) arrive(id, count uint64) ([]byte, error) {
	if id != f.windowAt {
		f.window, f.windowAt = f.window[:0], id
	}
	size := int(count) * int(f.PageSize)
	if had := len(f.window); had < size {
		f.window = slices.Grow(f.window, size-had)[:size]
		if _, err := io.ReadFull(f.packer.in, f.window[had:]); err != nil {
			return nil, err
		}
	}
	native.PutUint64(f.window, id) // one that was passed on has a new number, and its place in the stream says which it is
	return f.window[:size], nil
}

// put writes a node of whole pages, and returns the first.
func (f *File) put(n node) (id uint64, _ error) {
	id = f.packer.next
	f.packer.next += uint64(int64(len(n)) / f.PageSize)
	native.PutUint64(n, id)
	_, err := f.packer.out.Write(n)
	return id, err
}

// Finish writes the list of buckets, all of which must have been walked. It returns what belongs at the file's start.
func (f *File) Finish(buckets map[string]Bucket) (head []byte, _ error) {
	f.packer.endPiece()
	top := make([]byte, pageHeadBytes+len(buckets)*elementBytes)
	for i, name := range slices.Sorted(maps.Keys(buckets)) {
		header := slices.Clone(buckets[name])
		if root := native.Uint64(header); root != 0 {
			if f.packer.roots[root] == 0 {
				return nil, damaged("the copy lacks its %q bucket", name)
			}
			native.PutUint64(header, f.packer.roots[root])
		}
		element := node(top).element(i)
		for field, value := range []int{bucketFlag, len(element), len(name), len(header)} {
			native.PutUint32(element[4*field:], uint32(value))
		}
		top = slices.Concat(top, []byte(name), header)
	}
	root, err := f.put(node(top).finish(leafPage, len(buckets), int(f.PageSize)))
	return headOf(State{PageSize: f.PageSize, Root: root, Pages: f.packer.next}), err
}

// finish pads a new node to whole pages, and fills in its head but for its page.
func (n node) finish(kind uint16, count, pageSize int) node {
	overflow := (len(n) - 1) / pageSize
	n = append(n, make([]byte, (overflow+1)*pageSize-len(n))...)
	native.PutUint16(n[8:], kind)
	native.PutUint16(n[10:], uint16(count))
	native.PutUint32(n[12:], uint32(overflow))
	return n
}

func headOf(s State) []byte {
	head := make([]byte, headPages*s.PageSize)
	for s.TxID = range uint64(MetaPages) {
		writeMeta(head[int64(s.TxID)*s.PageSize:], s, MetaPages)
	}
	writeEmptyList(head[MetaPages*s.PageSize:], MetaPages)
	return head
}
