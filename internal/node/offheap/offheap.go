// Package offheap gives memory that the collector does not count. The collector lets the heap grow to twice what is in use,
// and returns memory to the system only slowly. So the few lists that grow with a database's rows are kept here.
package offheap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// An arena's first heapBytes are not worth a mapping. It then maps slabBytes at a time, which count only once they are used.
const heapBytes, slabBytes = 256 << 10, 4 << 20

// Arena gives out memory that is freed all at once. Its zero value is ready for use, by one goroutine at a time.
type Arena struct {
	onHeap   int
	mappings [][]byte
	// slab is what is left of the last mapping.
	slab []byte
}

// Make returns zeroed memory for so many values, which must have no pointer in them.
func Make[T any](a *Arena, count int) []T {
	const alignment = 8
	size := (count*int(unsafe.Sizeof(*new(T))) + alignment - 1) / alignment * alignment
	if size == 0 || a.onHeap+size <= heapBytes || size > len(a.slab) && !a.grow(size) {
		a.onHeap += size
		return make([]T, count)
	}
	first := unsafe.Pointer(&a.slab[0])
	a.slab = a.slab[size:]
	return unsafe.Slice((*T)(first), count)
}

// grow fails if the system has no memory, which the heap is left to report.
func (a *Arena) grow(size int) (grown bool) {
	mapped, err := unix.Mmap(-1, 0, max(size, slabBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err == nil {
		a.mappings, a.slab = append(a.mappings, mapped), mapped
	}
	return err == nil
}

// Free returns the memory to the system. None of it may be touched afterwards.
func (a *Arena) Free() {
	for _, mapped := range a.mappings {
		_ = unix.Munmap(mapped) // it fails only for a range that is not mapped
	}
	*a = Arena{}
}
