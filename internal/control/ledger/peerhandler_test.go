package ledger

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"requorum/internal/lab/bubble"
)

func TestARequestThatMeetsAReplicasStopDoesNotPanic(t *testing.T) {
	bubble.Parallel(t, testARequestThatMeetsAReplicasStopDoesNotPanic)
}

func testARequestThatMeetsAReplicasStopDoesNotPanic(t *testing.T) {
	b := running(t, 1)
	b.put(0, "a")
	handler := b.stores[0].replica.state.Load().raft
	b.stop(0)
	for _, path := range []string{"/version", "/members", "/members/hashkv", "/downgrade/enabled", "/raft/probing", "/raft/stream/message/1"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, strings.NewReader("{}"))
		assert.NotPanics(t, func() { handler.ServeHTTP(httptest.NewRecorder(), request) }, path)
	}
}
