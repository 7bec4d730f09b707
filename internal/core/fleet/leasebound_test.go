package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABoundOnLeasesHasSlack(t *testing.T) {
	for ttl, want := range map[time.Duration]time.Duration{
		time.Second: time.Minute, time.Minute: time.Minute, 61 * time.Second: 2 * time.Minute, 3660 * time.Second: 61 * time.Minute,
		121 * time.Minute: 3 * time.Hour, 9e9 * time.Second: 9e9 * time.Second,
	} {
		require.Equal(t, want, LeaseBound{}.Covering(ttl).Longest, ttl)
	}
	require.Equal(t, time.Hour, LeaseBound{Longest: time.Hour}.Covering(time.Second).Longest)
	require.Equal(t, 67*time.Minute+6*time.Second, LeaseWait(61*time.Minute))
}
