package sums

import (
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"sort"

	"requorum/internal/core/rows"
	"requorum/internal/node/offheap"
)

const (
	// chunkBytes holds about 200 rows. A search reads half of them.
	chunkBytes = 1 << 10
	// A chunk with spareBytes of room takes rows from the next. So chunks stay nearly full as compactions thin them out.
	spareBytes = chunkBytes / 8
	// No row takes more than longestRow, or less than shortestRow.
	shortestRow, longestRow = 1 + 4, binary.MaxVarintLen64 + binary.MaxVarintLen32 + 4
)

// keyRows is a sorted list, in about five bytes a row, outside the heap. Rows come only at its end.
type keyRows struct {
	chunks []chunk
	// last is the place of the last chunk's last row.
	last rows.Place
	pool *chunkPool
}

// chunk has each row as a step and a checksum. It is never empty.
type chunk struct {
	first rows.Place
	bytes []byte
}

// start is the place that the first step is taken from.
func (c *chunk) start() rows.Place {
	return rows.Place{Revision: c.first.Revision, Part: c.first.Part - 1}
}

// add puts a row after the one at a place, unless the chunk is full.
func (c *chunk) add(r keyRow, after rows.Place) (added bool) {
	if len(c.bytes)+longestRow > chunkBytes {
		return false
	} else if len(c.bytes) == 0 {
		c.first = r.place()
		after = c.start()
	}
	c.bytes = binary.LittleEndian.AppendUint32(after.AppendStep(c.bytes, r.place()), uint32(r.checksum))
	return true
}

func (c *chunk) all(yield func(keyRow) bool) {
	for at, rest := c.start(), c.bytes; len(rest) > 0; rest = rest[4:] {
		at, rest = at.Step(rest)
		if !yield(keyRow{at.Revision, at.Part, checksum(binary.LittleEndian.Uint32(rest))}) {
			return
		}
	}
}

func (k *keyRows) append(r keyRow) {
	if n := len(k.chunks); n == 0 || !k.chunks[n-1].add(r, k.last) {
		if k.pool == nil {
			k.pool = newChunkPool()
		}
		k.chunks = append(k.chunks, chunk{bytes: k.pool.take()})
		k.chunks[n].add(r, k.last)
	}
	k.last = r.place()
}

// locate returns the chunk in which a row at the place is, or would be.
func (k *keyRows) locate(at keyRow) int {
	return max(sort.Search(len(k.chunks), func(i int) bool {
		first := k.chunks[i].first
		return at.before(keyRow{revision: first.Revision, part: first.Part})
	})-1, 0)
}

func (k *keyRows) find(at keyRow) (keyRow, bool) {
	for r := range k.from(at) {
		return r, !at.before(r)
	}
	return keyRow{}, false
}

// from yields the rows that are not before the place.
func (k *keyRows) from(at keyRow) iter.Seq[keyRow] {
	return func(yield func(keyRow) bool) {
		defer runtime.KeepAlive(k.pool)
		for i := k.locate(at); i < len(k.chunks); i++ {
			for r := range k.chunks[i].all {
				if !r.before(at) && !yield(r) {
					return
				}
			}
		}
	}
}

// upTo returns the row at the place and those just before it, in order and count in all. It returns none if there is no such row.
func (k *keyRows) upTo(at keyRow, count int) (found []keyRow) {
	if _, exists := k.find(at); !exists {
		return nil
	}
	for i := k.locate(at); i >= 0 && len(found) < count; i-- {
		var room [chunkBytes / shortestRow]keyRow
		list := slices.DeleteFunc(slices.AppendSeq(room[:0], k.chunks[i].all), at.before)
		found = slices.Concat(list[max(len(list)+len(found)-count, 0):], found)
	}
	return found
}

// remove takes out a row that find has found. It then packs the chunk's rows anew, with those of a neighbour that has room.
func (k *keyRows) remove(at keyRow) {
	first := k.locate(at)
	end := first + 1
	if end < len(k.chunks) && len(k.chunks[first].bytes)+len(k.chunks[end].bytes) < chunkBytes-spareBytes {
		end++
	}
	if first > 0 && len(k.chunks[first-1].bytes) < chunkBytes-spareBytes {
		first--
	}
	var room [3 * chunkBytes / shortestRow]keyRow
	left := room[:0]
	for i := first; i < end; i++ {
		for r := range k.chunks[i].all {
			if r.place() != at.place() {
				left = append(left, r)
			}
		}
		k.pool.give(k.chunks[i].bytes)
	}
	var few [3]chunk
	packed := keyRows{chunks: few[:0], pool: k.pool}
	for _, r := range left {
		packed.append(r)
	}
	last := end == len(k.chunks)
	if k.chunks = slices.Replace(k.chunks, first, end, packed.chunks...); last && len(k.chunks) > 0 {
		for r := range k.chunks[len(k.chunks)-1].all {
			k.last = r.place()
		}
	}
}

// chunkPool has the memory of one list's chunks. That is freed once the pool is out of reach.
type chunkPool struct {
	arena *offheap.Arena
	spare [][]byte
}

func newChunkPool() *chunkPool {
	p := &chunkPool{arena: new(offheap.Arena)}
	runtime.AddCleanup(p, (*offheap.Arena).Free, p.arena)
	return p
}

// take returns an empty chunk.
func (p *chunkPool) take() (chunk []byte) {
	if n := len(p.spare); n > 0 {
		chunk, p.spare = p.spare[n-1], p.spare[:n-1]
		return chunk
	}
	return offheap.Make[byte](p.arena, chunkBytes)[:0]
}

func (p *chunkPool) give(chunk []byte) { p.spare = append(p.spare, chunk[:0]) }
