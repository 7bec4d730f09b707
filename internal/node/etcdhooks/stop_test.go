package etcdhooks

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

func TestAStopDoesNotWaitForASilentPeer(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/version" {
			asked.Store(true)
			<-t.Context().Done()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(peer.Close)
	s := serve(t, func(s *etcdserver.EtcdServer) {
		s.Cfg.TickMs = uint(time.Minute.Milliseconds()) // Raft has its ticks already, so this only stretches the time-outs
		EndCallsAtStop(s)
	})
	_, err := s.AddMember(t.Context(), *membership.NewMemberAsLearner("two", types.MustNewURLs([]string{peer.URL}), "", nil))
	require.NoError(t, err)
	require.Eventually(t, asked.Load, time.Minute, 10*time.Millisecond)

	go s.HardStop()
	select {
	case <-s.StopNotify():
	case <-time.After(30 * time.Second):
		require.Fail(t, "the server still waits for its peer's version")
	}
}
