package gateway

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// doubters are three members, of which a has a client. Those that are stopped answer nothing.
type doubters struct {
	*pool
	stopped []string
	// late answers after a while.
	late  string
	mu    sync.Mutex
	asked []string
}

func (d *doubters) RoundTrip(r *http.Request) (*http.Response, error) {
	var req api.DoubtRequest
	_ = json.NewDecoder(r.Body).Decode(&req)
	d.mu.Lock()
	d.asked = append(d.asked, r.URL.Host+"?"+req.Peer)
	d.mu.Unlock()
	if r.URL.Host == d.late {
		time.Sleep(2 * detect.AnswerWait)
	}
	if slices.Contains(d.stopped, r.URL.Host) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func (d *doubters) member(name string) *backend {
	return d.backends[fleet.Address{Control: name, Peer: name}]
}

// waitAtA has a's client send so many bytes. Another member leads from the third tick on if a is stopped.
// It returns after how long the client was cut off, or zero if it still had its connection after 0.7 s.
func waitAtA(t *testing.T, leader string, bytes int, stopped ...string) (asked []string, cut time.Duration) {
	return waitAtAWith(t, func(*doubters) {}, leader, bytes, stopped...)
}

func waitAtAWith(t *testing.T, prepare func(*doubters), leader string, bytes int, stopped ...string) (asked []string, cut time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		d := &doubters{stopped: stopped}
		d.pool = newPool(t.Context(), "shop", &http.Client{Transport: d}, false)
		for _, name := range []string{"a", "b", "c"} {
			d.backends[fleet.Address{Control: name, Peer: name}] = &backend{from: map[string]bool{}}
			d.hearNews(d.member(name), api.News{Readiness: api.IsReady, Leads: name == leader})
			d.pick() // the first gives a the client
		}
		a, began, budget := d.member("a"), time.Now(), newDoubtBudget()
		connections := a.connections
		d.note(a, "gateway:7")
		prepare(d)
		a.unanswered.sent(bytes)
		for n := 1; n <= 14 && cut == 0; n++ {
			select {
			case <-connections.Done():
				cut = time.Since(began)
			case <-time.After(tick):
			}
			d.advance()
			d.raiseDoubts(budget)
			if n >= 3 && slices.Contains(stopped, "a") {
				d.hearNews(d.member("b"), api.News{Readiness: api.IsReady, Leads: true})
			}
		}
		time.Sleep(2 * silentAfter)
		d.mu.Lock()
		defer d.mu.Unlock()
		asked = slices.Sorted(slices.Values(d.asked))
	})
	return asked, cut
}

func TestAMemberThatKeepsAClientWaitingIsAskedAndThenDoubted(t *testing.T) {
	asked, cut := waitAtA(t, "a", smallestCall, "a")
	assert.Empty(t, asked, "an acknowledgement needs no answer")
	assert.Zero(t, cut)

	asked, cut = waitAtA(t, "a", 100)
	assert.Equal(t, []string{"a?"}, asked, "a long call costs one question")
	assert.Zero(t, cut)

	asked, cut = waitAtA(t, "a", 100, "a")
	require.Equal(t, []string{"a?", "b?a", "c?a"}, asked)
	assert.Equal(t, hungAfter, cut, "a leader that has been replaced loses its clients")

	_, cut = waitAtA(t, "a", 100, "a", "c")
	assert.Zero(t, cut, "two that stop at once may be in a common stall")

	asked, cut = waitAtA(t, "b", 100, "a")
	assert.Len(t, asked, 3)
	assert.Zero(t, cut, "a follower has the usual time")
}

func TestALeaderWithACrowdOrInAClusterThatStallsKeepsItsClientsLonger(t *testing.T) {
	_, cut := waitAtAWith(t, func(d *doubters) { d.count(crowd + 1) }, "a", 100, "a")
	assert.Zero(t, cut)

	_, cut = waitAtAWith(t, func(d *doubters) {
		d.member("c").heard -= api.ReadinessEvery/2 + detect.Slow
		d.hearNews(d.member("c"), api.News{Readiness: api.IsReady})
	}, "a", 100, "a")
	assert.InDelta(t, 2*detect.Slow, cut, float64(tick), "another member has just stalled")

	_, cut = waitAtAWith(t, func(d *doubters) { d.late = "c" }, "a", 100, "a")
	assert.Zero(t, cut, "another stopped with it, and woke first")
}
