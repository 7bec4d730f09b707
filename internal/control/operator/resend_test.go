package operator

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestALostCallIsSentAgainAndASlowOneIsNotCut(t *testing.T) {
	type try func(context.Context, *progress) error
	after := func(d time.Duration, err error) try {
		return func(ctx context.Context, _ *progress) error {
			select {
			case <-time.After(d):
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	streams := func(ctx context.Context, p *progress) (err error) {
		for i := 0; i < 40 && err == nil; i++ {
			_, err = io.ReadAll(p.watch(strings.NewReader("entry")))
			err = errors.Join(err, after(time.Second/2, nil)(ctx, p))
		}
		return err
	}
	lost, broken, refusal := after(time.Hour, nil), errors.New("broken"), fleet.Refuse(fleet.Mismatch, "it is gone")
	for name, c := range map[string]struct {
		first, later try
		calls        int32
		took         time.Duration
		err          error
	}{
		"answered":             {after(0, nil), lost, 1, 0, nil},
		"failed":               {after(0, broken), lost, 1, 0, broken},
		"lost":                 {lost, after(0, nil), 2, resendAfter, nil},
		"lost, then refused":   {lost, after(0, refusal), 2, resendAfter, refusal},
		"slow, and copies die": {after(3*time.Second, nil), after(0, broken), 3, 3 * time.Second, nil},
		"a long stream":        {streams, lost, 1, 20 * time.Second, nil},
		"lost, then a stream":  {lost, streams, 2, resendAfter + 20*time.Second, nil},
		"never answered":       {lost, lost, 8, 30 * time.Second, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var calls atomic.Int32
				began, p := time.Now(), new(progress)
				_, err := resend(t.Context(), 30*time.Second, p, func(ctx context.Context) (int, error) {
					if calls.Add(1) == 1 {
						return 0, c.first(ctx, p)
					}
					return 0, c.later(ctx, p)
				})
				require.ErrorIs(t, err, c.err)
				require.Equal(t, c.took, time.Since(began))
				require.Equal(t, c.calls, calls.Load())
			})
		})
	}
}
