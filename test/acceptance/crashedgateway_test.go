package acceptance

import (
	"net"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestAGatewaysPortsOutliveItsCrash(t *testing.T) {
	t.Parallel()
	u, _, gateway, _ := adoptingOnHosts(t)
	crash := u.serve(gateway)
	u.run("apply", "-f", u.file("clusters: [{name: shop}]"))
	u.await(message.Healthy, 1)
	endpoint, err := url.Parse(report[access.Tenant](t, u, "env", "shop").Endpoints[0])
	require.NoError(t, err)
	u.put(u.etcd(), "before")

	crash()
	conn, err := net.Dial("tcp", endpoint.Host)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	u.serve(gateway)
	u.put(u.etcd(), "after")
}
