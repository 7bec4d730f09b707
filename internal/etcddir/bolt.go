package etcddir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
	"os"
	"slices"
)

// bbolt's format. Its pages carry no checksum, apart from the two meta pages.
const (
	boltMagic, boltVersion = 0xED0CDAED, 2
	pageHeadBytes          = 16
	elementBytes           = 16
	bucketHeadBytes        = 16
	metaBytes              = 64
	branchPage, leafPage   = 1, 2
	minPageBytes           = 1 << 10
	maxPageBytes           = 64 << 10
	// maxNodeBytes bounds the memory for one node, which holds at least two values.
	maxNodeBytes = 1 << 30
	// maxDepth is far more than any real tree has. It ends a cycle.
	maxDepth = 32
)

var native = binary.NativeEndian

// bolt reads one committed state of a bbolt file, with no lock or mapping.
type bolt struct {
	file *os.File
	boltMeta
	// budget is how many more pages may be read. A tree reaches each page once, so this ends the
	// walk of a graph that only looks like one.
	budget int64
	// from, if set, makes a walk ascend, leaving out the subtrees that are wholly below this key.
	from []byte
}

type boltMeta struct {
	pageSize          int64
	root, pages, txid uint64
}

func readMetaAt(f *os.File, at int64) (m boltMeta, ok bool, err error) {
	var page [pageHeadBytes + metaBytes]byte
	if _, err := f.ReadAt(page[:], at); errors.Is(err, io.EOF) {
		return m, false, nil
	} else if err != nil {
		return m, false, err
	}
	b, sum := page[pageHeadBytes:], fnv.New64a()
	sum.Write(b[:56])
	m = boltMeta{int64(native.Uint32(b[8:])), native.Uint64(b[16:]), native.Uint64(b[40:]), native.Uint64(b[48:])}
	return m, native.Uint32(b) == boltMagic && native.Uint32(b[4:]) == boltVersion && native.Uint64(b[56:]) == sum.Sum64() &&
		m.pageSize >= minPageBytes && m.pageSize <= maxPageBytes, nil
}

// readMeta returns the newer of the valid meta pages, as bbolt does.
func readMeta(f *os.File) (boltMeta, error) {
	first, firstOK, err := readMetaAt(f, 0)
	for at := int64(minPageBytes); err == nil && at <= maxPageBytes; at *= 2 {
		if firstOK && at != first.pageSize {
			continue
		}
		var second boltMeta
		var ok bool
		if second, ok, err = readMetaAt(f, at); ok && second.pageSize == at && (!firstOK || second.txid > first.txid) {
			return second, nil
		}
	}
	if err == nil && !firstOK {
		err = damaged("the database has no valid meta page")
	}
	return first, err
}

// errChanged says that a running member wrote to what was being read.
var errChanged = errors.New("the directory kept changing while it was being read")

// viewBolt calls read on the file's newest state. Only the second commit after that state can
// overwrite its pages, so what was read is sound if the first has not happened.
func viewBolt(path string, read func(*bolt) error) error {
	f, _, err := openRegular(path)
	if err != nil {
		return err
	}
	defer release(f)
	meta, err := readMeta(f)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if meta.pages > uint64(info.Size()/meta.pageSize) {
		return damaged("the database is cut short: %d bytes of %d pages", info.Size(), meta.pages)
	}
	err = read(&bolt{file: f, boltMeta: meta, budget: 2 * int64(meta.pages)})
	if now, nowErr := readMeta(f); nowErr != nil {
		return nowErr
	} else if now != meta {
		return errChanged
	}
	return err
}

func (b *bolt) node(id uint64) ([]byte, error) {
	if id < 2 || id >= b.pages {
		return nil, damaged("the database points to page %d of %d", id, b.pages)
	}
	node := make([]byte, b.pageSize)
	if _, err := b.file.ReadAt(node, int64(id)*b.pageSize); err != nil {
		return nil, err
	}
	more := int64(native.Uint32(node[12:]))
	if b.budget -= 1 + more; native.Uint64(node) != id || id+uint64(more) >= b.pages || more*b.pageSize > maxNodeBytes || b.budget < 0 {
		return nil, damaged("page %d of the database is malformed", id)
	}
	node = slices.Grow(node, int(more*b.pageSize))[:(1+more)*b.pageSize]
	_, err := b.file.ReadAt(node[b.pageSize:], int64(id+1)*b.pageSize)
	return node, err
}

// visitor is given each key and value of a bucket. It may return errEnough.
type visitor func(key, value []byte) error

// buckets returns each top-level bucket's header by name.
func (b *bolt) buckets() (map[string][]byte, error) {
	found := map[string][]byte{}
	err := b.walk(native.AppendUint64(make([]byte, 0, bucketHeadBytes), b.root)[:bucketHeadBytes], func(name, header []byte) error {
		found[string(name)] = slices.Clone(header)
		return nil
	})
	return found, err
}

// walk visits a bucket from its last key to its first, unless b.from is set. A missing bucket is empty.
func (b *bolt) walk(header []byte, visit visitor) (err error) {
	if header == nil {
		return nil
	}
	if len(header) < bucketHeadBytes {
		return damaged("the database has a malformed bucket")
	}
	node := header[bucketHeadBytes:] // a small bucket is stored inline
	if root := native.Uint64(header); root != 0 {
		if node, err = b.node(root); err != nil {
			return err
		}
	}
	if err = b.walkNode(node, maxDepth, visit); errors.Is(err, errEnough) {
		return nil
	}
	return err
}

func (b *bolt) walkNode(node []byte, depth int, visit visitor) error {
	const malformed = "the database has a malformed tree"
	if len(node) < pageHeadBytes || depth == 0 {
		return damaged(malformed)
	}
	kind, count := native.Uint16(node[8:]), int(native.Uint16(node[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) || pageHeadBytes+count*elementBytes > len(node) {
		return damaged(malformed)
	}
	for i := range count {
		if b.from == nil {
			i = count - 1 - i
		}
		element := node[pageHeadBytes+i*elementBytes:]
		if kind == branchPage {
			if b.from != nil && i+1 < count && startsBelow(element[elementBytes:], b.from) {
				continue
			}
			child, err := b.node(native.Uint64(element[8:]))
			if err == nil {
				err = b.walkNode(child, depth-1, visit)
			}
			if err != nil {
				return err
			}
			continue
		}
		key := int64(native.Uint32(element[4:]))
		value := key + int64(native.Uint32(element[8:]))
		end := value + int64(native.Uint32(element[12:]))
		if end > int64(len(element)) {
			return damaged(malformed)
		}
		if err := visit(element[key:value], element[value:end]); err != nil {
			return err
		}
	}
	return nil
}

// startsBelow reports whether a branch element's subtree begins below the key.
func startsBelow(element, key []byte) bool {
	at := int64(native.Uint32(element))
	end := at + int64(native.Uint32(element[4:]))
	return end <= int64(len(element)) && bytes.Compare(element[at:end], key) < 0
}
