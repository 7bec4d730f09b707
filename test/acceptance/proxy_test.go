//go:build external

package acceptance

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The proxy exits at once if its certificate has a common name.
func TestStockGRPCProxyTakesATenantsCredentials(t *testing.T) {
	t.Parallel()
	etcd := strings.TrimSpace(must(t, exec.Command("go", "tool", "-n", "go.etcd.io/etcd/server/v3")))
	u, address := up(t, shopFleet), freeAddress(t)
	const start = `exec "$0" grpc-proxy start --endpoints "$ETCDCTL_ENDPOINTS" --cacert "$ETCDCTL_CACERT" --cert "$ETCDCTL_CERT" --key "$ETCDCTL_KEY" "$@"`
	log := background(t, exec.Command("sh", "-c", u.run("env", "shop")+start, etcd,
		"--listen-addr", address, "--advertise-client-url", address, "--data-dir", t.TempDir()))
	direct := u.etcdctl()
	etcdctl := strings.TrimSpace(must(t, exec.Command("go", "tool", "-n", "etcdctl")))
	u.eventually(func(t *assert.CollectT) {
		out, err := output(exec.Command(etcdctl, "--endpoints", address, "put", "k", "proxied"))
		require.NoError(t, err, "%s\nThe proxy said: %s", out, log())
	})
	require.Equal(t, "k\nproxied\n", must(t, direct("get", "k")))
}
