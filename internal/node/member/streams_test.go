package member

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/websocket"

	"requorum/internal/node/jsonapi"
)

func TestOneMessageOfAStreamIsBoundedAndTheStreamIsNot(t *testing.T) {
	t.Parallel()
	const limit, small, count = 4 << 10, `{"ID":"1"}`, 2000
	type outcome struct {
		decoded int
		ended   bool
	}
	outcomes := make(chan outcome, 1)
	server := httptest.NewServer(jsonapi.BoundedStreams(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		decoded := 0
		for decoder := (jsonapi.BoundedJSON{JSONPb: new(gateway.JSONPb)}).NewDecoder(r.Body); decoder.Decode(new(pb.LeaseKeepAliveRequest)) == nil; {
			decoded++
		}
		outcomes <- outcome{decoded, r.Context().Err() != nil}
	}), limit))
	defer server.Close()
	large := "{" + strings.Repeat(" ", 8*limit) + "}"

	reply, err := http.Post(server.URL+"/v3/lease/keepalive", "application/json", strings.NewReader(strings.Repeat(small, count)+large+small))
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, outcome{count, true}, <-outcomes)

	// The JSON decoder would take the first message of this frame, were the frame read whole.
	conn, err := websocket.Dial("ws"+strings.TrimPrefix(server.URL, "http")+"/v3/lease/keepalive", "", server.URL)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(soon)))
	for range count {
		require.NoError(t, errOf(io.WriteString(conn, small)))
	}
	_, _ = io.WriteString(conn, small+large) // the server may have gone before its end
	require.NotErrorIs(t, errOf(conn.Read(make([]byte, 1))), os.ErrDeadlineExceeded)
	require.Equal(t, count, (<-outcomes).decoded)
}
