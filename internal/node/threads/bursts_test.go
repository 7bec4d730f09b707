package threads

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABurstGetsItsCoresAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fitted.most = 8
	now, total := time.Now(), time.Duration(0)
	after := func(took, computed time.Duration) int {
		now, total = now.Add(took), total+computed
		Cores{Busy: 0.2}.fitBurst(now, func() time.Duration { return total })
		return runtime.GOMAXPROCS(0)
	}
	bursts.at, bursts.used = now, 0
	require.Equal(t, 1, after(time.Second, time.Second), "few messages are no burst")
	require.Equal(t, 1, after(20*time.Millisecond, 5*time.Millisecond), "nor are cheap ones")
	require.Equal(t, 4, after(20*time.Millisecond, 18*time.Millisecond))
}
