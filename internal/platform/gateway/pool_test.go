package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// asks is a member that takes every request to redial, and does nothing.
type asks chan []string

func (a asks) RoundTrip(r *http.Request) (*http.Response, error) {
	var req api.RedialRequest
	err := json.NewDecoder(r.Body).Decode(&req)
	a <- req.From
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, err
}

// withClient returns a pool whose one member is ready, and has a connection.
func withClient(t *testing.T) (p *pool, b *backend, asked asks, forget func()) {
	asked, b = make(asks, 1000), &backend{from: map[string]bool{}}
	p = newPool(t.Context(), "shop", &http.Client{Transport: asked}, false)
	p.backends[fleet.Address{Control: "first:1"}] = b
	p.hear(b, api.IsReady)
	p.pick()
	return p, b, asked, p.note(b, "gateway:7")
}

func TestASlowMembersCallsGetTheirTimeAndASickOnesDoNot(t *testing.T) {
	for said, grace := range map[api.Readiness]time.Duration{api.IsSlow: finishWait, api.IsSick: 0} {
		synctest.Test(t, func(t *testing.T) {
			p, b, asked, _ := withClient(t)
			connections, other, began := b.connections, new(backend), time.Now()
			p.backends[fleet.Address{Control: "other:1"}] = other
			p.hear(other, api.IsReady)
			p.hear(b, said)
			p.advance()
			<-connections.Done()
			require.Equal(t, grace, time.Since(began))
			if grace > 0 {
				require.Equal(t, []string{"gateway:7"}, <-asked)
			}
		})
	}
}

func TestAGatewayStopsOnceItsClientsHaveLeftOrTheirTimeIsUp(t *testing.T) {
	for _, stays := range []time.Duration{finishWait / 3, 2 * finishWait} {
		synctest.Test(t, func(t *testing.T) {
			p, _, asked, forget := withClient(t)
			defer time.AfterFunc(stays, forget).Stop()
			began := time.Now()
			(&gateway{pools: map[fleet.ClusterName]*pool{"shop": p}}).seeClientsOff(t.Context())
			require.InDelta(t, min(stays, finishWait), time.Since(began), float64(askEvery))
			require.Equal(t, []string{"gateway:7"}, <-asked)
		})
	}
}
