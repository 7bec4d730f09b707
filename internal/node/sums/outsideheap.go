package sums

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The collector lets the heap grow to twice what is in use. The rows' checksums are most of what a large database keeps in
// memory, so they lie outside it.

// Less than leastMapped bytes are not worth a mapping. A pool maps slabBytes at a time, and those count only once they are used.
const leastMapped, slabBytes = 256 << 10, 4 << 20

// outsideHeap returns zeroed memory for values with no pointer in them. It may not be touched after free.
func outsideHeap[T any](count int64) (_ []T, free func()) {
	if size := count * int64(unsafe.Sizeof(*new(T))); size >= leastMapped {
		if mapped, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err == nil {
			return unsafe.Slice((*T)(unsafe.Pointer(&mapped[0])), count), func() { _ = unix.Munmap(mapped) } // it fails only for a range that is not mapped
		}
	}
	return make([]T, count), func() {}
}

// chunkPool has the memory of one list's chunks. That is unmapped once the pool is out of reach.
type chunkPool struct {
	spare [][]byte
	// slab is what is left of the last mapping, and made counts the chunks that there have been.
	slab []byte
	made int
}

// take returns an empty chunk.
func (p *chunkPool) take() (chunk []byte) {
	if n := len(p.spare); n > 0 {
		chunk, p.spare = p.spare[n-1], p.spare[:n-1]
		return chunk
	}
	if p.made++; p.made*chunkBytes < leastMapped {
		return make([]byte, 0, chunkBytes)
	}
	if len(p.slab) == 0 {
		var free func()
		p.slab, free = outsideHeap[byte](slabBytes)
		runtime.AddCleanup(p, func(free func()) { free() }, free)
	}
	chunk, p.slab = p.slab[:0:chunkBytes], p.slab[chunkBytes:]
	return chunk
}

func (p *chunkPool) give(chunk []byte) { p.spare = append(p.spare, chunk[:0]) }
