package member

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWarmedHeapIsFreeForTheIndex(t *testing.T) {
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	const warmed = 128 << 20
	runtime.GC()
	before := live()
	warmHeap(warmed)
	require.Less(t, live()-before, int64(warmed/heapWarmers/2))
}
