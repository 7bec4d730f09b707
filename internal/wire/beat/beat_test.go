package beat

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopsThatStartApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started = time.Now()
		Share("m0")
		quick := map[time.Time]bool{}
		for range 4 {
			require.True(t, Next(t.Context(), time.Second/4))
			quick[time.Now().Add(time.Second)] = true
			time.Sleep(7 * time.Millisecond)
		}
		require.True(t, Next(t.Context(), time.Second))
		require.Len(t, quick, 4)
		require.True(t, quick[time.Now()])
	})
}
