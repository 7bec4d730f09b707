package threads

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowDiskIsWorthOneMoreCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fitted.most = 8
	c := Cores{Busy: 0.2}
	for range 4 {
		c.fit(c.load(40*time.Millisecond, 950*time.Millisecond, time.Second))
		require.Equal(t, 2, runtime.GOMAXPROCS(0))
	}
	require.InDelta(t, 1.5, c.load(time.Second, time.Second/2, time.Second), 0.01, "a busy member's waits count in full")
}
