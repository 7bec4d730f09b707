package retry

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestACancelledRequestIsNotRead(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	body := bytes.NewReader(framed([]byte("a request")).data)
	r := httptest.NewRequestWithContext(cancelled, http.MethodPost, pb.KV_Put_FullMethodName, body)
	r.Header.Set("Content-Type", "application/grpc")
	s := &session{Cluster: &Cluster{Charge: func(int) bool { return true }}}
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { s.ServeHTTP(httptest.NewRecorder(), r) })
	require.EqualValues(t, body.Size(), body.Len())
}
