package boltfile

import (
	"cmp"
	"slices"

	"requorum/internal/node/offheap"
)

// Compactions free pages all over a file, and new rows then go to those pages. So a walk of an old database in the order
// of its keys reads one page at a time, and a cloud disk's limit on requests holds it to about 12 MB/s. A scan reads the
// tree level by level instead, and each level in the order of its pages. The branches are a hundredth of the file and
// cost a request each. The leaves are nearly all the rest, and come in large reads.

// branch is one that a scan has read. It is kept until the scan ends, since it bounds the keys of its children.
type branch struct {
	node
	// high is the bound on its own keys.
	high []byte
	limb
}

// limb is a node's page, and the element of the branch that points to it. The root has no parent.
type limb struct {
	id         uint64
	parent, at int32
}

const noParent = -1

type scan struct {
	walk
	root     uint64
	branches []branch
	// arena has their nodes, and the limbs.
	arena offheap.Arena
}

// Scan visits a bucket's rows in the file's order, which is no order of their keys. It makes every check that Ascend
// makes. It keeps about a hundredth of the bucket in memory, and the visitor can't end it early with ErrEnough.
func (f *File) Scan(b Bucket, visit Visitor) error {
	if len(b) < bucketHeadBytes || native.Uint64(b) == 0 { // it is missing, malformed or inline
		return f.Ascend(b, nil, visit)
	}
	s := scan{walk: walk{File: f, visit: visit}, root: native.Uint64(b)}
	defer s.arena.Free()
	level := []limb{{id: s.root, parent: noParent}}
	for range maxDepth {
		above := len(s.branches)
		if err := s.level(level); err != nil {
			return err
		}
		if level = s.childrenFrom(above); len(level) == 0 {
			return s.packBranches()
		}
	}
	return damaged(malformed)
}

// childrenFrom returns the children of the branches from one on, in the file's order.
func (s *scan) childrenFrom(first int) []limb {
	var count int
	for _, b := range s.branches[first:] {
		count += b.count()
	}
	limbs := offheap.Make[limb](&s.arena, count)[:0]
	for parent := first; parent < len(s.branches); parent++ {
		for i := range s.branches[parent].count() {
			limbs = append(limbs, limb{s.branches[parent].child(i), int32(parent), int32(i)})
		}
	}
	slices.SortFunc(limbs, func(a, b limb) int { return cmp.Compare(a.id, b.id) })
	return limbs
}

// level takes its first node alone, which shows whether the others are branches or leaves.
func (s *scan) level(limbs []limb) error {
	above := len(s.branches)
	if err := s.take(limbs[0]); err != nil {
		return err
	}
	gap := uint64(leafGap)
	if len(s.branches) > above {
		gap = branchGap
	}
	return s.readAhead(limbs[1:], gap, s.take)
}

// take loads a node, and visits its rows or keeps it if it is a branch.
func (s *scan) take(l limb) error {
	n, err := s.load(l.id, func() uint64 { return 1 })
	if err != nil {
		return err
	}
	var low, high []byte
	if l.parent != noParent {
		parent := &s.branches[l.parent]
		low, _ = parent.row(int(l.at))
		high = parent.bound(int(l.at), parent.high)
	}
	if !n.wellFormed() {
		return damaged(malformed)
	}
	if !n.isBranch() {
		if _, err := s.node(n, 1, low, high); err != nil {
			return err
		}
		return s.pack(n, l)
	}
	for i := range n.count() {
		if !n.inOrder(i, low, high) {
			return damaged(disordered)
		}
	}
	kept := offheap.Make[byte](&s.arena, int(n.usedBytes()))
	copy(kept, n)
	s.branches = append(s.branches, branch{kept, high, l})
	return nil
}

// pack writes a node of a file that is arriving, and points its parent to the new page.
func (s *scan) pack(n node, l limb) error {
	if s.packer == nil {
		return nil
	}
	id, err := s.put(n)
	if l.parent == noParent {
		s.packer.roots[s.root] = id
	} else {
		native.PutUint64(s.branches[l.parent].element(int(l.at))[8:], id)
	}
	return err
}

// packBranches goes backward, so that each branch is written after its children.
func (s *scan) packBranches() error {
	if s.packer == nil {
		return nil
	}
	for _, b := range slices.Backward(s.branches) {
		whole := make(node, int64(b.pages())*s.PageSize)
		copy(whole, b.node)
		if err := s.pack(whole, b.limb); err != nil {
			return err
		}
	}
	return nil
}
