package operator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
)

// ailing is a scheduler whose listings go through trouble first.
type ailing struct {
	listing
	trouble func() error
}

func (a *ailing) Volumes(context.Context) ([]scheduling.Volume, error) { return nil, a.trouble() }

func TestASchedulerThatHasJustComeBackIsDoubted(t *testing.T) {
	well := func() error { return nil }
	for name, trouble := range map[string]func() error{
		"it failed": func() error { return errors.New("it is down") },
		"it hung":   func() error { time.Sleep(30 * time.Second); return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := &ailing{}
			in := newInventory(scheduler, noRecords, nil)
			doubtedAfter := func(wait time.Duration, state func() error) bool {
				time.Sleep(wait)
				scheduler.trouble = state
				_ = in.follow(t.Context(), func() {}) // it may be meant to fail
				_, doubted := in.age()
				return doubted
			}
			require.False(t, doubtedAfter(0, well), name)
			require.False(t, doubtedAfter(10*time.Second, well), "%s: the operator's own delay is no break", name)
			require.True(t, doubtedAfter(time.Second, trouble), name)
			require.True(t, doubtedAfter(time.Second, well), name)
			require.True(t, doubtedAfter(2*time.Second, well), name)
			require.False(t, doubtedAfter(2*time.Second, well), name)
		})
	}
}
