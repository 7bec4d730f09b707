package orchestrator

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
)

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

func replying(bodies ...string) client {
	return client{addr: "scheduler:1", http: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if len(bodies) == 0 {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}
		body := io.NopCloser(strings.NewReader(bodies[0]))
		bodies = bodies[1:]
		return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
	})}}
}

func TestACallerTimesOutAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := replying().Do(t.Context(), scheduling.Call{}, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, time.Minute, time.Since(began))
	})
}

func TestACallReportsItsBeginningAndThenItsOutcome(t *testing.T) {
	c, begun := replying(`{} {"volume":{"id":"a.1"}}`, `{} {"error":"disk on fire"}`, `{}`), 0
	volume, err := c.Do(t.Context(), scheduling.Call{}, func() { begun++ })
	require.NoError(t, err)
	require.Equal(t, scheduling.Volume{ID: "a.1"}, volume)
	require.Equal(t, 1, begun)
	_, err = c.Do(t.Context(), scheduling.Call{}, nil)
	require.EqualError(t, err, "disk on fire")
	_, err = c.Do(t.Context(), scheduling.Call{}, nil)
	require.ErrorIs(t, err, io.EOF)
}

func TestAListingFollowsItsPages(t *testing.T) {
	volumes, err := replying(`{"items":[{"id":"a.1"}],"next":"a.2"}`, `{"items":[{"id":"a.2"}]}`).Volumes(t.Context())
	require.NoError(t, err)
	require.Equal(t, []scheduling.Volume{{ID: "a.1"}, {ID: "a.2"}}, volumes)
}
