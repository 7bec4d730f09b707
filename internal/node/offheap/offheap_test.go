package offheap

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListsDoNotOverlapAndHardlyTouchTheHeap(t *testing.T) {
	var a Arena
	defer a.Free()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var lists [][]uint32
	for i, count := range []int{0, 3, heapBytes / 5, 1001, slabBytes, 7, slabBytes / 5, slabBytes / 5} {
		list := Make[uint32](&a, count)
		for j := range list {
			list[j] += uint32(i)
		}
		lists = append(lists, list)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*heapBytes))
	for i, list := range lists {
		for _, value := range list {
			if value != uint32(i) {
				require.Failf(t, "a list was not zero, or another overlaps it", "list %d has %d", i, value)
			}
		}
	}
}
