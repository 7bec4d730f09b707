package boltfile

import (
	"cmp"
	"slices"
	"sort"

	"requorum/internal/node/offheap"
)

// Compactions free pages all over a file, and new rows then go to those pages. So a walk of an old database in the order
// of its keys reads one page at a time, and a cloud disk's limit on requests holds it to about 12 MB/s. A scan reads the
// tree level by level instead, and each level in the order of its pages. The branches are a hundredth of the file and
// cost a request each. The leaves are nearly all the rest, and come in large reads.

// branch is one that a scan has read. It is kept until the scan ends, since it bounds the keys of its children.
type branch struct {
	keys branchKeys
	// number is its own, and first that of its first child. The others follow that one.
	number, first uint32
}

// limb is a node's page and its number. The root is number zero. Once a node has been packed, id is its new page.
type limb struct{ id, number uint32 }

// mostPages is what a limb can name, which is 16 TB of the usual size.
const mostPages = 1 << 32

type scan struct {
	walk
	branches []branch
	// limbs has every node that a branch has named so far, level by level.
	limbs []limb
	// arena has the limbs and the branches' keys.
	arena              offheap.Arena
	low, high, scratch []byte
}

// Scan visits a bucket's rows in the file's order, which is no order of their keys. It makes every check that Ascend
// makes. It keeps about 12 bytes for each leaf, and the visitor can't end it early with ErrEnough.
func (f *File) Scan(b Bucket, visit Visitor) error {
	if len(b) < bucketHeadBytes || native.Uint64(b) == 0 || f.Pages > mostPages { // it is missing, malformed, inline or too large
		return f.Ascend(b, nil, visit)
	}
	s := scan{walk: walk{File: f, visit: visit}}
	defer s.arena.Free()
	s.limbs = offheap.Make[limb](&s.arena, int(f.Pages))[:0]
	if err := s.name(native.Uint64(b)); err != nil {
		return err
	}
	done := 0
	for range maxDepth {
		level := s.limbs[done:]
		done = len(s.limbs)
		if err := s.level(level); err != nil {
			return err
		}
		if len(s.limbs) == done {
			return s.packBranches(native.Uint64(b))
		}
	}
	return damaged(malformed)
}

// name adds a node to the next level.
func (s *scan) name(id uint64) error {
	if err := s.checkPointer(id); err != nil {
		return err
	} else if len(s.limbs) == cap(s.limbs) { // which is more nodes than pages
		return damaged(malformed)
	}
	s.limbs = append(s.limbs, limb{uint32(id), uint32(len(s.limbs))})
	return nil
}

// level takes its first node alone, which shows whether the others are branches or leaves.
func (s *scan) level(limbs []limb) error {
	slices.SortFunc(limbs, func(a, b limb) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.number, b.number)) })
	above := len(s.branches)
	if err := s.take(&limbs[0]); err != nil {
		return err
	}
	gap := uint32(leafGap)
	if len(s.branches) > above {
		gap = branchGap
	}
	return s.readAhead(limbs[1:], gap, s.take)
}

// parentOf returns the branch that names a node other than the root, and the element that does.
func (s *scan) parentOf(number uint32) (parent *branch, at int32) {
	parent = &s.branches[sort.Search(len(s.branches), func(i int) bool { return s.branches[i].first > number })-1]
	return parent, int32(number - parent.first)
}

// bounds are those on a node's keys, as walk.node takes them. They are valid until the next call.
func (s *scan) bounds(number uint32) (low, high []byte) {
	for number != 0 && high == nil {
		parent, at := s.parentOf(number)
		if low == nil {
			low = parent.keys.key(at, &s.low)
		}
		if at+1 < parent.keys.count {
			high = parent.keys.key(at+1, &s.high)
		}
		number = parent.number // a last child has its parent's upper bound
	}
	return low, high
}

// take loads a node, and visits its rows or keeps it if it is a branch.
func (s *scan) take(l *limb) error {
	n, err := s.load(uint64(l.id), func() uint64 { return 1 })
	if err != nil {
		return err
	} else if !n.wellFormed() {
		return damaged(malformed)
	}
	low, high := s.bounds(l.number)
	if !n.isBranch() {
		if _, err := s.node(n, 1, low, high); err != nil || s.packer == nil {
			return err
		}
		return s.pack(n, l)
	}
	first := uint32(len(s.limbs))
	for i := range n.count() {
		if !n.inOrder(i, low, high) {
			return damaged(disordered)
		} else if err := s.name(n.child(i)); err != nil {
			return err
		}
	}
	keys, ok := packKeys(n, &s.arena, &s.scratch)
	if !ok {
		return damaged(malformed)
	}
	s.branches = append(s.branches, branch{keys, l.number, first})
	return nil
}

// pack writes a node of a file that is arriving, and notes its new page.
func (s *scan) pack(n node, l *limb) error {
	id, err := s.put(n)
	l.id = uint32(id)
	return err
}

// packBranches goes backward, so that each branch is written after its children.
func (s *scan) packBranches(root uint64) error {
	if s.packer == nil {
		return nil
	}
	for i := range s.limbs {
		for to := s.limbs[i].number; int(to) != i; to = s.limbs[i].number {
			s.limbs[i], s.limbs[to] = s.limbs[to], s.limbs[i]
		}
	}
	for _, b := range slices.Backward(s.branches) {
		if err := s.pack(b.keys.node(s.limbs[b.first:], int(s.PageSize)), &s.limbs[b.number]); err != nil {
			return err
		}
	}
	s.packer.roots[root] = uint64(s.limbs[0].id)
	return nil
}
