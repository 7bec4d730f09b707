package leasing

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

var open, shut = fleet.Identity{Volume: "open.1"}, fleet.Identity{Volume: "shut.1"}

// site is two operators that cover only the open member, and a keeper that asks them.
type site struct {
	*Keeper
	mu           sync.Mutex
	lease, delay time.Duration
	down         bool
	requests     [][]fleet.Identity
}

func start(t *testing.T, lease time.Duration, members ...fleet.Identity) *site {
	s := &site{lease: lease}
	operators := NewOperators("m", &http.Client{Transport: s}, []string{"a:1", "b:1"})
	s.Keeper = NewKeeper(operators, NewLease("m", fleet.WardenSet{}), func() []fleet.Identity { return members }, func(api.LeaseGrant) {})
	go s.Run(t.Context())
	s.during(time.Millisecond)
	return s
}

func (s *site) set(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *site) RoundTrip(r *http.Request) (*http.Response, error) {
	var request api.LeaseRequest
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.requests = append(s.requests, request.Members)
	grant, down, delay := api.LeaseGrant{Duration: s.lease, Covers: []fleet.Identity{open}}, s.down, s.delay
	s.mu.Unlock()
	if down {
		return nil, errors.New("down")
	}
	select {
	case <-time.After(delay):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	text, err := json.Marshal(grant)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(text))}, err
}

// during waits, and returns the requests since it last did.
func (s *site) during(d time.Duration) (requests [][]fleet.Identity) {
	time.Sleep(d)
	synctest.Wait()
	s.set(func() { requests, s.requests = s.requests, nil })
	return requests
}

func TestARefusedMemberAddsNoRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, time.Minute, open, shut)
		require.Len(t, s.during(time.Minute), renewalsPerLease)
		s.Soon(shut)
		require.Equal(t, [][]fleet.Identity{{shut}}, s.during(9*time.Second))
		require.Equal(t, [][]fleet.Identity{{open, shut}}, s.during(time.Second))
	})
}

func TestAShorterLeaseIsRenewedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, time.Minute, open)
		s.set(func() { s.lease = 3 * time.Second })
		require.NoError(t, s.Now(t.Context(), "", []fleet.Identity{open}))
		require.Len(t, s.during(3*time.Second), 1+renewalsPerLease)
	})
}

func TestFailuresAreRetriedEverMoreSlowlyAndForEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, time.Minute, open, shut)
		s.set(func() { s.down = true })
		s.Soon(shut)
		require.Len(t, s.during(2*time.Second), 2*3, "at once, and after 0.5 and 1.5 s")
		s.during(time.Minute)
		require.Len(t, s.during(time.Minute), 2*renewalsPerLease)
		s.set(func() { s.down = false })
		require.Equal(t, [][]fleet.Identity{{open, shut}}, s.during(10*time.Second))
	})
}

func TestABusyOperatorIsNotAskedAroundAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, time.Minute, open)
		for delay, want := range map[time.Duration]int{900 * time.Millisecond: 1, 1100 * time.Millisecond: 2} {
			s.set(func() { s.delay = delay })
			s.Soon(open)
			require.Len(t, s.during(4*time.Second), want, delay)
		}
	})
}

func TestOnlyTheSecondRenewalComesSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{lease: time.Minute}
		operators := NewOperators("m", &http.Client{Transport: s}, []string{"a:1"})
		s.Keeper = NewKeeper(operators, NewLease("m", fleet.WardenSet{}), func() []fleet.Identity { return nil }, func(api.LeaseGrant) {})
		s.Sooner = 0.75
		go s.Run(t.Context())
		require.Len(t, s.during(3*time.Second), 2)
		require.Len(t, s.during(time.Minute), renewalsPerLease)
	})
}
