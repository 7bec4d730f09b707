package etcdhooks

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

func TestNoPeerIsHeardBeforeStart(t *testing.T) {
	var calls atomic.Int32
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(peer.Close)
	c := configOfOne(t)
	c.InitialPeerURLsMap["two"] = types.MustNewURLs([]string{peer.URL})
	s, err := NewServer(c)
	require.NoError(t, err)
	called := func() bool { return calls.Load() > 0 }
	require.Never(t, called, 500*time.Millisecond, 10*time.Millisecond)

	Start(s)
	t.Cleanup(s.HardStop)
	require.Eventually(t, called, time.Minute, 10*time.Millisecond)
}

func TestStreamsAndThePipelineUseTheDialler(t *testing.T) {
	var dialled, asked sync.Map
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, ours := dialled.Load(r.RemoteAddr); ours {
			asked.Store(r.Method, true)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(peer.Close)
	var transport rafthttp.Transporter
	serve(t, func(s *etcdserver.EtcdServer) {
		DialPeersWith(s, func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil {
				dialled.Store(conn.LocalAddr().String(), true)
			}
			return conn, err
		}, new(net.Dialer).DialContext)
		transport = *Transport(s)
	})
	transport.AddPeer(2, []string{peer.URL})
	transport.Send([]*raftpb.Message{{Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(2))}})
	require.Eventually(t, func() bool {
		_, stream := asked.Load(http.MethodGet)
		_, pipeline := asked.Load(http.MethodPost)
		return stream && pipeline
	}, time.Minute, 10*time.Millisecond)
}

func TestSnapshotsUseTheirOwnDialler(t *testing.T) {
	refuse := func(with error) Dialler {
		return func(context.Context, string, string) (net.Conn, error) { return nil, with }
	}
	peer := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(peer.Close)
	ofSnapshots := errors.New("the snapshots' dialler")
	var posts http.RoundTripper
	serve(t, func(s *etcdserver.EtcdServer) {
		DialPeersWith(s, refuse(net.ErrClosed), refuse(ofSnapshots))
		posts = *field[http.RoundTripper](*Transport(s), "pipelineRt")
	})
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, peer.URL+rafthttp.RaftSnapshotPrefix, nil)
	require.NoError(t, err)
	reply, err := posts.RoundTrip(req)
	if err == nil {
		require.NoError(t, reply.Body.Close())
	}
	require.ErrorIs(t, err, ofSnapshots)
}
