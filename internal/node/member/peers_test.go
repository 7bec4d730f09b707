package member

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"requorum/internal/wire/pki"
)

func TestAPeersProbeIsHeldAndNotTimed(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	own, err := pki.Load(members[1].Credentials)
	require.NoError(t, err)
	// etcd first records a round trip 5 s after it learns of a peer.
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodGet, members[0].Address.PeerURL()+rafthttp.ProbingPrefix, nil)
	require.NoError(t, err)
	prober := &http.Transport{TLSClientConfig: own.Client(pki.Member)}           // HTTP/1.1, as etcd's is
	require.ErrorIs(t, errOf(prober.RoundTrip(probe)), context.DeadlineExceeded) //nolint:bodyclose // there is no reply

	c.put(members[0].client(), "k", "v")
	reply, err := webClient(c.tenant.Client(pki.Member)).Get(members[0].Address.ClientURL() + "/metrics")
	require.NoError(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), "etcd_network_peer_sent_bytes_total")
	require.NotContains(t, string(metrics), "etcd_network_peer_round_trip_time_seconds")
}
