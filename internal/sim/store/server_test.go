package store

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/fleetfile"
	"requorum/internal/sim/world"
)

type endless struct{}

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestAStreamGets85MBASecondAndAllOfThem1250(t *testing.T) {
	const each = 850e6
	for streams, want := range map[int]float64{1: 10, 14: 10, 50: 50 * each / 1.25e9} {
		synctest.Test(t, func(t *testing.T) {
			s := server{total: world.NewLink(), limits: func(context.Context) world.Limits {
				return world.Of(fleetfile.World{Preset: fleetfile.Reference})
			}}
			var all sync.WaitGroup
			began := time.Now()
			for range streams {
				all.Go(func() {
					_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, s.throttle(t.Context(), io.LimitReader(endless{}, each)), make([]byte, bufferBytes))
				})
			}
			all.Wait()
			require.InDelta(t, want, time.Since(began).Seconds(), 0.1)
		})
	}
}
