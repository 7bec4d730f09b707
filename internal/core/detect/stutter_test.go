package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnePauseIsNothingAndThreeAreAStutter(t *testing.T) {
	var ps Pauses
	now, stop := time.Unix(1e9, 0), 400*time.Millisecond
	for i, want := range []time.Duration{0, stop, stop} {
		now = now.Add(500 * time.Millisecond)
		ps = ps.With(stop, now)
		require.Equal(t, want, ps.Latency(now))
		require.Equal(t, i == 2, ps.Stutters(now))
	}
	require.Zero(t, ps.Latency(now.Add(pausesLife)))
}
