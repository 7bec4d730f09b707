package member

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestQuestionsShareOnlyAWriteThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writes atomic.Int64
		volume := newTouches(func() error {
			defer time.Sleep(time.Second)
			if writes.Add(1) > 1 { // the volume is taken just after the first
				return syscall.EIO
			}
			return nil
		})
		var all sync.WaitGroup
		for i := range maxTouches {
			all.Go(func() { assert.Equal(t, i == 0, volume.sync()) })
			synctest.Wait()
		}
		all.Wait()
		require.LessOrEqual(t, writes.Load(), int64(runtime.GOMAXPROCS(0)/2+2))
	})
}
