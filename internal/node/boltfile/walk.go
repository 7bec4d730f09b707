package boltfile

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

const (
	pageHeadBytes, elementBytes, bucketHeadBytes = 16, 16, 16
	branchPage, leafPage                         = 1, 2
	// bucketFlag marks a row that is itself a bucket. etcd has those only at the top.
	bucketFlag = 1
	// maxNodeBytes bounds the memory for one node, which holds at least two values.
	maxNodeBytes = 1 << 30
	// maxDepth is far more than any real tree has.
	maxDepth = 32
	// One read takes in siblings that lie at most maxGap pages apart, up to maxRun pages in all.
	maxGap, maxRun = 4, 64

	malformed  = "the database has a malformed tree"
	disordered = "the database has keys out of order"
)

// Bucket is a bucket's header. Nil is a missing bucket, which reads as an empty one.
type Bucket []byte

// Visitor is given each row of a bucket, valid until it returns. It may return ErrEnough.
type Visitor func(key, value []byte) error

// ErrEnough ends a walk early, with no error.
var ErrEnough = errors.New("enough")

// Buckets returns the top-level buckets by name.
func (f *File) Buckets() (map[string]Bucket, error) {
	found := map[string]Bucket{}
	return found, f.top(func(name, header []byte) error {
		found[string(name)] = slices.Clone(header)
		return nil
	})
}

func (f *File) top(visit Visitor) error {
	return walk{File: f, flags: bucketFlag, visit: visit}.bucket(native.AppendUint64(make([]byte, 0, bucketHeadBytes), f.Root)[:bucketHeadBytes])
}

// Locate visits a bucket's rows with the place of each value in the file. It must be the File's only walk.
func (f *File) Locate(bucket string, visit func(key, value []byte, at int64) error) error {
	return f.top(func(name, header []byte) error {
		if string(name) != bucket {
			return nil
		}
		// Every value is a part of the window, even one that is inline in this header.
		return cmp.Or(f.Ascend(header, nil, func(key, value []byte) error {
			return visit(key, value, int64(f.windowAt)*f.PageSize+int64(cap(f.window)-cap(value)))
		}), ErrEnough)
	})
}

// Ascend visits a bucket's rows in order. It leaves out the subtrees that are wholly below from.
func (f *File) Ascend(b Bucket, from []byte, visit Visitor) error {
	return walk{File: f, from: from, visit: visit}.bucket(b)
}

// Descend visits a bucket's rows from the last to the first.
func (f *File) Descend(b Bucket, visit Visitor) error {
	return walk{File: f, backward: true, visit: visit}.bucket(b)
}

type walk struct {
	*File
	backward bool
	from     []byte
	// flags are those that every row must have.
	flags uint32
	visit Visitor
}

func (w walk) bucket(header Bucket) (err error) {
	if header == nil {
		return nil
	}
	if len(header) < bucketHeadBytes {
		return damaged("the database has a malformed bucket")
	}
	if root := native.Uint64(header); root == 0 { // a small bucket is stored inline, as one leaf
		_, err = w.node(node(header[bucketHeadBytes:]), 1, nil, nil)
	} else {
		var packed uint64
		packed, err = w.subtree(root, func() uint64 { return 1 }, maxDepth, nil, nil)
		if packed != 0 {
			w.packer.roots[root] = packed
		}
	}
	if errors.Is(err, ErrEnough) {
		return nil
	}
	return err
}

// subtree loads a node and walks it. If the file is being packed, it returns the node's new page.
func (w walk) subtree(id uint64, run func() uint64, depth int, low, high []byte) (packed uint64, _ error) {
	n, err := w.load(id, run)
	if err == nil {
		n, err = w.node(n, depth, low, high)
	}
	if err != nil || w.packer == nil || w.flags == bucketFlag { // Finish makes the list of buckets anew
		return 0, err
	}
	return w.put(n)
}

// node walks a subtree whose keys must be at least low and, unless that is nil, below high. bbolt
// finds a row by the keys in the branches, so a wrong one hides rows that a plain walk would see.
// It returns the node as it is to be packed.
func (w walk) node(n node, depth int, low, high []byte) (node, error) {
	if depth == 0 || !n.wellFormed() {
		return nil, damaged(malformed)
	}
	if n.isBranch() {
		n = slices.Clone(n) // its children take over the window
		if w.ReadAhead {
			w.fetchChildren(n)
		}
	}
	count := n.count()
	for i := range count {
		if w.backward {
			i = count - 1 - i
		}
		if !n.inOrder(i, low, high) {
			return nil, damaged(disordered)
		}
		key, value := n.row(i)
		next := n.bound(i, high)
		var err error
		switch {
		case !n.isBranch() && native.Uint32(n.element(i)) != w.flags:
			err = damaged(malformed)
		case !n.isBranch():
			err = w.visit(key, value)
		case next == nil || bytes.Compare(next, w.from) >= 0:
			var packed uint64
			packed, err = w.subtree(n.child(i), func() uint64 { return w.run(n, i) }, depth-1, key, next)
			if packed != 0 {
				native.PutUint64(n.element(i)[8:], packed)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return n, nil
}

// run is how many pages to read for a branch's child, to take in the siblings that follow it on disk.
func (w walk) run(branch node, i int) uint64 {
	first := branch.child(i)
	last := first
	for i++; i < branch.count() && !w.backward; i++ {
		next := branch.child(i)
		if next <= last || next-last > maxGap || next-first >= maxRun {
			break
		}
		last = next
	}
	return last - first + 1
}

func (f *File) checkPointer(id uint64) error {
	if id < MetaPages || id >= f.Pages {
		return damaged("the database points to page %d of %d", id, f.Pages)
	}
	return nil
}

// load returns a node that is valid until the next load.
func (f *File) load(id uint64, run func() uint64) (node, error) {
	if err := f.checkPointer(id); err != nil {
		return nil, err
	}
	head, err := f.pages(id, 1, run)
	if err != nil {
		return nil, err
	}
	count := node(head).pages()
	if native.Uint64(head) != id || id+count > f.Pages || int64(count)*f.PageSize > maxNodeBytes {
		return nil, damaged("page %d of the database is malformed", id)
	}
	all, err := f.pages(id, count, run)
	if err != nil {
		return nil, err
	}
	for page := range slices.Chunk(all, int(f.PageSize)) {
		if f.used[id/64]&(1<<(id%64)) != 0 {
			return nil, damaged("the database uses page %d twice", id)
		}
		f.used[id/64] |= 1 << (id % 64)
		if f.OnPage != nil {
			f.OnPage(id, page)
		}
		id++
	}
	if f.packer != nil {
		f.packer.note(all, f.PageSize)
	}
	if f.OnNode != nil {
		err = f.OnNode(all)
	}
	return all, err
}

func (f *File) pages(id, count uint64, run func() uint64) ([]byte, error) {
	if f.packer != nil {
		return f.arrive(id, count)
	}
	size := uint64(f.PageSize)
	if id < f.windowAt || (id+count-f.windowAt)*size > uint64(len(f.window)) {
		f.window, f.windowAt = aligned(f.window, int64(min(max(count, run()), f.Pages-id)*size)), id
		f.announce(f.window)
		if _, err := f.file.ReadAt(f.window, int64(id*size)); err != nil {
			f.window = nil
			return nil, err
		}
	}
	return f.window[(id-f.windowAt)*size:][:count*size], nil
}

// node is a branch or a leaf, with its overflow pages.
type node []byte

func (n node) isBranch() bool       { return native.Uint16(n[8:]) == branchPage }
func (n node) count() int           { return int(native.Uint16(n[10:])) }
func (n node) pages() uint64        { return 1 + uint64(native.Uint32(n[12:])) }
func (n node) element(i int) []byte { return n[pageHeadBytes+i*elementBytes:] }
func (n node) child(i int) uint64   { return native.Uint64(n.element(i)[8:]) }

// wellFormed must hold before any other method is used.
func (n node) wellFormed() bool {
	if len(n) < pageHeadBytes || native.Uint16(n[8:]) != leafPage && (!n.isBranch() || n.count() == 0) ||
		pageHeadBytes+n.count()*elementBytes > len(n) {
		return false
	}
	for i := range n.count() {
		if _, _, end := n.offsets(i); end > int64(len(n.element(i))) {
			return false
		}
	}
	return true
}

// bound is the key that an element's keys must be below, in a node whose own must be below high.
func (n node) bound(i int, high []byte) []byte {
	if i+1 == n.count() {
		return high
	}
	next, _ := n.row(i + 1)
	return next
}

// inOrder reports whether an element's key is at least low, and below both the next one and high. A nil high is no bound.
func (n node) inOrder(i int, low, high []byte) bool {
	key, _ := n.row(i)
	next := n.bound(i, high)
	return len(key) > 0 && bytes.Compare(key, low) >= 0 && (next == nil || bytes.Compare(key, next) < 0) && (high == nil || bytes.Compare(key, high) < 0)
}

// offsets count from the element's own start.
func (n node) offsets(i int) (key, value, end int64) {
	e := n.element(i)
	if n.isBranch() {
		key = int64(native.Uint32(e))
		end = key + int64(native.Uint32(e[4:]))
		return key, end, end
	}
	key = int64(native.Uint32(e[4:]))
	value = key + int64(native.Uint32(e[8:]))
	return key, value, value + int64(native.Uint32(e[12:]))
}

func (n node) row(i int) (key, value []byte) {
	k, v, end := n.offsets(i)
	return n.element(i)[k:v], n.element(i)[v:end]
}
