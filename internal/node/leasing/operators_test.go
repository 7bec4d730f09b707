package leasing

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// survivor is the only operator that answers. The others say nothing, as dead machines do.
type survivor struct {
	addr         string
	lease, delay time.Duration
}

func (s *survivor) RoundTrip(r *http.Request) (*http.Response, error) {
	var answer <-chan time.Time
	if r.URL.Host == s.addr {
		answer = time.After(s.delay)
	}
	select {
	case <-answer:
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	text, err := json.Marshal(api.LeaseGrant{Duration: s.lease})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(text))}, err
}

var five = []string{"a:1", "b:1", "c:1", "d:1", "e:1"}

// afterAGrant returns a keeper that last heard from the first of five operators, of which only the last is left.
func afterAGrant(t *testing.T, lease, delay time.Duration) *Keeper {
	alive := &survivor{addr: five[0], lease: lease}
	k := NewKeeper(NewOperators("", &http.Client{Transport: alive}, five), NewLease("m", fleet.WardenSet{}), nil, func(api.LeaseGrant) {})
	require.NoError(t, k.Now(t.Context(), "", nil))
	synctest.Wait()
	alive.addr, alive.delay = five[4], delay
	return k
}

func TestOneRenewalReachesTheLastOperatorWhateverTheLease(t *testing.T) {
	for _, lease := range []time.Duration{5 * time.Second, time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			require.NoError(t, afterAGrant(t, lease, 100*time.Millisecond).Now(t.Context(), "", nil), lease)
		})
	}
}

func TestASlowLastOperatorGetsItsTurnToBeAskedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := afterAGrant(t, time.Minute, askTimeout-time.Millisecond)
		for range len(five) - 1 {
			require.Error(t, k.Now(t.Context(), "", nil))
		}
		require.NoError(t, k.Now(t.Context(), "", nil))
	})
}
