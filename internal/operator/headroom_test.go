package operator

import (
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHeapHasRoomOnlyInAStormThatPutTheOperatorBehind(t *testing.T) {
	var h headroom
	after := func(behind, stormy bool) uint64 {
		h.adjust(behind, stormy)
		sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	usual := after(false, false)
	require.Equal(t, usual, after(false, true))
	require.EqualValues(t, roomyGCPercent, after(true, true))
	require.EqualValues(t, roomyGCPercent, after(false, true), "it may fall behind again at once")
	require.EqualValues(t, roomyGCPercent, after(true, true))
	require.Equal(t, usual, after(false, false))
}
