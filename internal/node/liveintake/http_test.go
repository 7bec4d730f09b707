package liveintake

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACallerThatCancelsAWaitingRequestKeepsItsConnection(t *testing.T) {
	waiting, read := make(chan string), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = r.Body.Read(make([]byte, 1)) // so the rest has arrived too
		waiting <- r.RemoteAddr
		<-r.Context().Done()
		_, _ = io.ReadAll(r.Body) // as one whose turn has just come
		read <- struct{}{}
	}))
	server.EnableHTTP2, server.Config.HTTP2 = true, HTTP2(100)
	server.StartTLS()
	defer server.Close()
	connections := map[string]bool{}
	for range 20 {
		ctx, cancel := context.WithCancel(t.Context())
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, strings.NewReader(strings.Repeat("x", 8<<10)))
		require.NoError(t, err)
		go func() {
			if reply, err := server.Client().Do(request); err == nil {
				reply.Body.Close()
			}
		}()
		connections[<-waiting] = true
		cancel()
		<-read
	}
	require.Len(t, connections, 1)
}
