package etcdhooks

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

type countedDials struct{ atomic.Int32 }

func (c *countedDials) RoundTrip(*http.Request) (*http.Response, error) {
	c.Add(1)
	return nil, net.ErrClosed
}

func TestAPeerIsDialledForStreamsAndNotForProbes(t *testing.T) {
	var probed atomic.Bool
	peer := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		probed.CompareAndSwap(false, r.URL.Path == rafthttp.ProbingPrefix)
	}))
	t.Cleanup(peer.Close)
	dials := new(countedDials)
	s := serve(t, func(s *etcdserver.EtcdServer) {
		StopProbing(s)
		streams, receiver := Streams(s)
		require.Same(t, s, *receiver)
		*streams = dials
	})
	(*Transport(s)).AddPeer(2, []string{peer.URL})
	require.Eventually(t, func() bool { return dials.Load() > 6 }, time.Minute, 10*time.Millisecond)
	require.False(t, probed.Load())
}
