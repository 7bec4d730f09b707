package operator

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTroubleEndsTheCalmBetweenHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pace
		var sent atomic.Int64
		go p.keep(t.Context(), func(int) { sent.Add(1) })
		synctest.Wait()
		p.rouse()
		synctest.Wait()
		require.EqualValues(t, 2, sent.Load(), "the second goes at once")
	})
}

func TestAnOperatorIsNotUnheardForTheTimeThatItWasNotAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		last := answer{at: time.Now()}
		time.Sleep(calmEvery)
		require.Equal(t, heartbeatEvery, last.unheard())
		last.askedAgain = time.Now()
		time.Sleep(time.Second)
		require.Equal(t, heartbeatEvery+time.Second, last.unheard())
	})
}
