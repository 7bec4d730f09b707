package index

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// levels suits up to 16 million entries, since each level has a quarter of the one below.
const levels = 12

// recent has entries that are in no run yet. It is a skip list, which readers walk without a lock while it grows.
// The index's lock guards every field but heads.
type recent struct {
	heads [levels]atomic.Pointer[node]
	// rows has the same entries in the database's order.
	rows           []rows.Row
	bytes, largest int64
	// keys is how many more keys exist because of them.
	keys int64
	// through is the last revision that it covers, once it has been cut.
	through fleet.Revision
}

type node struct {
	Entry
	sum  uint32
	next []atomic.Pointer[node]
}

func (r *recent) add(e Entry, sum uint32, size int) {
	e.Key = bytes.Clone(e.Key)
	height := min(1+bits.TrailingZeros32(rand.Uint32())/2, levels)
	n := &node{e, e.checksum(), make([]atomic.Pointer[node], height)}
	var links [levels]*atomic.Pointer[node]
	r.find(e.Key, e.Place, &links)
	for level := range height { // from the bottom, so that a reader who finds it can always go on down
		n.next[level].Store(links[level].Load())
		links[level].Store(n)
	}
	r.rows = append(r.rows, rows.Row{Place: e.Place, Sum: sum})
	r.bytes, r.largest = r.bytes+int64(size), max(r.largest, int64(size))
	if e.Deleted {
		r.keys--
	} else if !e.mayReplace() {
		r.keys++
	}
}

// find returns the nodes on each side of a place. It notes the link that crosses the place on each level.
func (r *recent) find(key []byte, at rows.Place, links *[levels]*atomic.Pointer[node]) (before, after *node) {
	next := r.heads[:]
	for level := levels - 1; level >= 0; level-- {
		for after = next[level].Load(); after != nil && after.compare(key, at) < 0; after = next[level].Load() {
			before, next = after, after.next
		}
		links[level] = &next[level]
	}
	return before, after
}

// entry returns nil for a nil node.
func (n *node) entry() (*Entry, error) {
	if n == nil {
		return nil, nil
	} else if n.checksum() != n.sum {
		return nil, fmt.Errorf("%w: an entry has changed in memory", ErrDamaged)
	}
	return &n.Entry, nil
}

type recentCursor struct {
	of *recent
	at *node
}

// seek checks the node on each side. If a damaged node led the search astray, it is one of those two.
func (c *recentCursor) seek(key []byte, at rows.Place) (*Entry, error) {
	var links [levels]*atomic.Pointer[node]
	before, after := c.of.find(key, at, &links)
	if _, err := before.entry(); err != nil {
		return nil, err
	}
	c.at = after
	return c.at.entry()
}

func (c *recentCursor) next() (*Entry, error) {
	c.at = c.at.next[0].Load()
	return c.at.entry()
}
