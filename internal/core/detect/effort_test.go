package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestASilentMemberIsBusyOnlyWhileItWorksAndNotForGood(t *testing.T) {
	heard := time.Unix(100, 0)
	for name, c := range map[string]struct {
		glimpse func(n uint64) Glimpse
		// busy is for how long in all.
		busy time.Duration
	}{
		"paused, or on a hung disk": {func(uint64) Glimpse { return Glimpse{Faults: 7} }, 0},
		"deadlocked, with timers":   {func(n uint64) Glimpse { return Glimpse{Runnable: n%5 == 0} }, 0},
		"spinning or starved":       {func(uint64) Glimpse { return Glimpse{Runnable: true} }, BusyLimit - 2*GlimpseEvery},
		"reading from a slow disk":  {func(n uint64) Glimpse { return Glimpse{Faults: n} }, BusyLimit - 3*GlimpseEvery},
		"starved, and then paused":  {func(n uint64) Glimpse { return Glimpse{Runnable: n < 3} }, busyLingers},
	} {
		var e Effort
		var busy time.Duration
		for n := range uint64(600) {
			now := heard.Add(time.Duration(n) * GlimpseEvery)
			if e.See(c.glimpse(n), heard, now); e.Busy(now) {
				busy += GlimpseEvery
			}
		}
		assert.Equal(t, c.busy, busy, name)
	}
}
