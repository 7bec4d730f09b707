package member

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/pki"
)

func TestNoRoundTripToAPeerIsTimed(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	c.put(members[0].client(), "k", "v")
	reply, err := webClient(c.tenant.Client(pki.Member)).Get(members[0].Address.ClientURL() + "/metrics")
	require.NoError(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), "etcd_network_peer_sent_bytes_total")
	require.NotContains(t, string(metrics), "etcd_network_peer_round_trip_time_seconds")
}
