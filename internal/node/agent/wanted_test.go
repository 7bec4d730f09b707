package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADownloadOutlastsAChangeOfOperatorAndEndsOnceNoneAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var k askers
		began, leave := time.Now(), k.join()
		go func() {
			leave()
			time.Sleep(unwantedAfter / 2)
			defer k.join()()
			time.Sleep(time.Hour)
		}()
		err := k.whileWanted(t.Context(), func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		require.ErrorIs(t, err, errUnwanted)
		require.InDelta(t, time.Hour+unwantedAfter*3/2, time.Since(began), float64(time.Second))
	})
}
